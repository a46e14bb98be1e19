# Review of the new SQL and plans

The changes of journal 530, and the plans that reach keys through views, alternatives, patterns and expressions. All their code was read. They were then attacked on three
instances beside PostgreSQL 15, with about 600 written statements, and 7,300 drawn queries and changes over 25 kinds of index (nearly all on tables of up to 6,000 rows), and 15,000 more by whole keys.

| found | now |
|---|---|
| A lowered look-up by a unique index on expressions found no row, so `UPDATE … WHERE lower(mail) = $1` changed nothing | mended in the lowering |
| A draft's notifications were dropped, and a burst made listeners deaf | [mended](../bugs/notifications-that-nobody-heard.md) |
| A view of a polymorphic function that names a table without its schema made `pg_dump` fail | the view is refused |
| `(SELECT nextval(…))` in a polymorphic function gave one value to all its calls | refused |
| A constant key of a grouping set made the same constant null elsewhere in the row | refused |
| `ctid BETWEEN '(0,0)' AND '(100,0)'` found no rows | refused |
| `ctid` of a table without a key passed `GROUP BY` unchecked | 42803 |
| A strict aggregate without an initial value took a state of the wrong type, and gave XX000 | 42P13 |
| `json_to_record` made texts of the inner arrays of an array | refused |
| `scale` of an infinity was 0 | null |

**Run, and right.** Large updates through a partial index, an index on an expression and a union, beside a writer that moves rows into them. `SKIP LOCKED` over `OR` from three instances.
`COMMIT` and `ROLLBACK` in routines with pipelines, cancels, timeouts, large work, functions, triggers and `SECURITY DEFINER`. Encodings and date orders under prepared statements and pipelines.
Keys on arrays and `jsonb`. `ALTER TYPE`. Row security. A dump and restore of aggregates, renamed columns of views and lists of column definitions.

**Differences that stay.** Errors where PostgreSQL answers: `FETCH` from the cursor of the enclosing `FOR`; a cursor that an earlier turn opened in a block whose handler has since run; `NOTIFY` in a
read-only transaction; grouping by a polymorphic call; a column that depends on a key beside grouping sets. Answers where it fails: `COMMIT` in a loop over `UPDATE … RETURNING`; `FOR` over an open cursor; a list of
column definitions, or a polymorphic call, with types that only convert. The database `postgres` shares its channels with the other. A routine reads a date's literal in the present order, not in that of its first run.

**Only read.** The death of an instance between two parts of a routine, what a role is charged for a continuation, the refusals below level 4, and the new options of `COPY`.

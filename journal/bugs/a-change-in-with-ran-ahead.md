# A change in WITH ran ahead of its reader

**How it showed.** `WITH i AS (INSERT … RETURNING n) SELECT so_far() FROM i` gave 3 3 3, where PostgreSQL gives 1 2 3. So could
`currval`, triggers and unique keys tell: moving rows within a table `ON CONFLICT DO NOTHING` kept other rows than there.

**Cause.** Each change whose rows are read was run to its end before the rest of its statement began.

**Fix.** `change::interleave` runs each part one row at a time, as its readers ask, and finishes the rest after the main statement.
It is used where a function, a trigger, a lock, `ON CONFLICT`, a shared table or a shared sequence could tell. For the last two alone,
large work and statements with a join still complete the change first, which is an order that PostgreSQL's plans have too.

**Relatives, also mended.**
- `SELECT … INTO` with such a `WITH` evaluated all its rows, and not just the first.
- A kept `WITH` query raised the error of a row that no reader reached. The spool now keeps the error behind its rows.
- All of a statement's foreign keys acted before any `AFTER` trigger, and in the order of their tables' names. Now each row's
  keys act in the order in which they were made, and then its triggers fire.
- A cascade did not follow a key from 1.0 to 1.00, or from 0 to -0.

**Test.** `written::interleaved`, which differed from PostgreSQL in over 20 lines before, and
`spools::a_change_in_with_goes_only_as_far_as_its_reader`.

**Cost.** An interleaved statement is never made in bulk, so it has the limits of an ordinary transaction (54000).
An `AFTER` trigger cannot change the schema (0A000) while foreign keys of later rows are still to act.

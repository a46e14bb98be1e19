# A first query got 42P01 for a table that exists

**How it showed.** `BEGIN ISOLATION LEVEL REPEATABLE READ; LISTEN news`, then another session's `CREATE TABLE`, then a query of that table. PostgreSQL takes
its snapshot at the first query, and finds the table. New columns, functions and types were missed too, and in a transaction that named no level so they were by any later statement.

**Cause.** There were three.

1. `SET CONSTRAINTS`, `LISTEN`, `SAVEPOINT` and `LOCK` read the schema version. A transaction checks its reads before an answer only if it has read something new,
   and a statement that cannot be bound reads nothing. A query that could be bound set the anchor, which checked them, so replaced objects looked right.
2. A `READ ONLY` transaction replaced its early snapshot for a query, but not for a `Parse` or `PREPARE` that came by itself.
3. A `LOCK` that keeps writers out makes a bulk transaction, which kept the snapshot of the `LOCK`.
   A first guess, that its query then also missed newer rows of other tables, proved wrong: reading a row that has changed is a conflict there.

**Fix.** Until the first query, each request that binds a statement has the early reads checked again, or replays the transaction on a new snapshot (`Script::renew_early_reads`).
Nothing but the catalog has been read by then, so no answer can differ. A later statement that does not find a name has the catalog checked too (`Work::doubt_catalog`), if the transaction names no level or `READ COMMITTED`.

**What is left.** After its first query, a transaction that names `REPEATABLE READ` or `SERIALIZABLE`, or that names no level and has moved to a snapshot, does not find a table that is created later.
That is its place in history. PostgreSQL finds the table, and at `REPEATABLE READ` shows it empty.

**Cost.** One read of the schema version for each such request of a `READ ONLY` or bulk transaction before its first query, and a replay if that has changed.

**Tests** (session, `repeatable_read`). `the_first_query_finds_what_was_created_after_earlier_statements`, with the planted bug `FirstQueryKeepsEarlyReads`;
`a_later_statement_finds_a_new_table_unless_its_level_names_one_snapshot`. `a_table_stays_locked_through_the_first_query` guards the new replay.

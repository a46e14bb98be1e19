# READ COMMITTED read one old snapshot for ever

**How it showed.** An independent test of locks: after a savepoint in a `READ ONLY` transaction, or beside a cursor, a role with that level never saw another commit. A review had found the same for any client that asks for the level and polls in a `READ ONLY` transaction.

**Cause.** Six places move a run onto a snapshot, and one took it off again, unless it had a savepoint or a cursor. Nothing knew what the client had been promised.

**Fix.** Until it writes, each request begins the transaction below anew, with savepoints too, and a cursor keeps a snapshot of its own. Where that cannot be done, the promise is checked before the answer. See [601](../decisions/601-the-promise-of-a-transaction.md).

**Tests** (session, `read_committed`). `no_savepoint_or_cursor_keeps_a_statement_from_the_latest_rows`, `a_cursor_keeps_its_rows_while_other_statements_see_later_ones` and `a_statement_that_cannot_have_the_latest_rows_gets_no_older_ones` failed before.

**Cost.** A `READ ONLY` transaction that asks for the level now gets it, and so has no single snapshot. One that may write and has only asked can get 40001 for a query beside a cursor.

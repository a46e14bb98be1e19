# A commit waited for the writers of a table whose change was undone

**Found by** an independent test of savepoints; it was a known issue of 0.6.0.

**How it showed.** After `SAVEPOINT`, `TRUNCATE` and `ROLLBACK TO`, the `COMMIT` waited for another session that had written the table since.

**Cause.** DDL leaves a note for the commit to wait for the table's lockers. A rollback undid all other notes, but not those.

**Fix.** A savepoint counts them, and a rollback drops the later ones. It costs nothing that can be seen.

**Test.** `a_commit_waits_for_no_writer_of_a_table_whose_change_was_undone`.

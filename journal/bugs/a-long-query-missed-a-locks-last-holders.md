# A long query missed a row lock's last holders

**Found by** [an independent test of the first fix](what-a-test-of-the-lock-fixes-found.md).

**How it showed.** A request waited for a row's holder, summed 150,000 entries, and left the holder's entry out. It locked 65 rows, or rolled back, or failed, or took the lock by an upsert or a foreign key, or changed no row of the locked table.
And two jobs got 40001 for locks that nobody else took: a lock after a copy, and a fee run beside new accounts.

**Cause.** The sum made it a bulk transaction, whose snapshot was older than the lock. The check for that had an exception for each of those cases, and went by whole trees.

**Fix.** [1430](../decisions/1430-a-run-takes-its-row-locks-first.md).

**Tests.** `late_locks` in the session's simulations.

**Cost.** One more run where the old one answered wrongly. A job that finds new rows to lock in each run briefly keeps their table's writers waiting.

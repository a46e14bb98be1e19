# A savepoint turned the timeouts off

**Found by** an independent check of a record of requests under faults.

**How it showed.** A transaction had rolled back a write to a table, which another then locked. Its next statement waited for that, beyond its timeouts and a cancel, or got 40P01.

**Cause.** The replay repeated the undone write, and waited for the hold. After the first interruption it was run again with no limit, to save the savepoint.

**Fix.** That second replay waits for a second at most, and then the transaction is lost. A write whose `ROLLBACK TO` has been answered waits for no hold.
It still does in large work, or beside a change of schema: what those do to a table that another holds was not shown to be harmless.

**Cost.** A timeout can take up to a second longer.

**Tests.** `an_interrupted_replay_waits_no_longer_and_leaves_no_false_savepoint`, `a_write_that_was_rolled_back_waits_for_no_later_lock`, and a known issue beside them (session).
Three tests made a replay wait by such a write, and now add a change of schema.

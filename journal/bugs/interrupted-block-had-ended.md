# A whole block that timed out had ended

**Found by** a review of locks and sequences.

**How it showed.** `BEGIN; …; COMMIT` in one request timed out on a lock. Later statements ran, where PostgreSQL refuses them until `ROLLBACK`.

**Cause.** Every loss of a request that ended with `COMMIT` was taken for a failure of that commit, in a script and in a chain.

**Fix.** A cancel, a timeout or a deadlock leaves the block failed, and so does any loss beside a savepoint. Other errors can come at a commit in PostgreSQL too.

**Cost.** Such a client must send `ROLLBACK`, as it must after any other error.

**Tests.** `a_whole_block_that_is_interrupted_stays_failed` (session).

**The first fix went too far,** as an independent test of it showed. A timeout before the `BEGIN` no longer leaves a failed block. One on the lock of a deferred key still does,
where PostgreSQL has ended it: a whole block waits for all its locks together. That errs towards refusing, and is a known issue.

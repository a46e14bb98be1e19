# A COMMIT that got an error was committed

**Found by** an independent check of a record of requests under faults.

**How it showed.** With a savepoint still set, `COMMIT` waited for the lock of a deferred key or trigger, and got 40P01, 55P03 or 57014. The client sent the payment again, and had paid twice.
And a `COMMIT` in the extended protocol that was cancelled in a replay left its transaction open.

**Cause.** An interrupted step within a savepoint is turned into its error, but `COMMIT` had already set the verdict. The other case looked for `COMMIT` only in the first step, which was its `Parse`.

**Fix.** No savepoint guards a step that ends the transaction. Any failure turns a verdict into a rollback, and it is asserted that no run with an error commits.
A step that fails after it has answered has its answer taken back.

**Cost.** None.

**Tests.** `a_commit_that_fails_beside_a_savepoint_has_ended_without_effect` and `an_interrupted_replay_waits_no_longer_and_leaves_no_false_savepoint` (session).

# A second run sent ParseComplete and its like again

**Found by** reading for other answers out of turn.

**How it showed.** A batch of 5,001 `Parse` and an update that met a conflict got 9,097 `ParseComplete`. And a `COPY` whose deferred check failed got its tag before its error.

**Cause.** A rerun owed its client only the results that had left. Framing that had left after the last of those was produced and sent again.
A mark among the held answers meant nothing once any had left, so the tag of a `COPY` was never taken back.

**Fix.** That framing is owed too, until the next request. Marks count all bytes, so whatever is still held can be taken back.

**Cost.** Such framing is hashed when it leaves an open transaction.

**Tests.** `framing_that_has_left_is_not_sent_again_by_another_run` (session), `a_copy_that_fails_at_its_commit_is_not_called_complete` (compatibility).

# An error took the place of the answer to Close

**Found by** an independent test of the fixes to the protocol.

**How it showed.** JDBC sent `Close` and a simple query together. The query got 40001 or 57014, and no `ReadyForQuery` came.

**Cause.** A loss is blamed on the first step whose answer has not left. After an error of `Close`, all is passed over until a `Sync`, which never came.

**Fix.** A `Close` at the start of a batch is answered at once, outside any transaction.

**Cost.** None.

**Tests.** `a_request_that_fails_outside_a_block_is_answered_and_leaves_nothing` (session).

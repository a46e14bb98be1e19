# A CALL under a row limit was answered at its first COMMIT

**Found by** an independent test of drivers and the protocol.

**How it showed.** JDBC's `executeBatch` threw for a payment that was booked. A call that rolled back and raised was first called complete.

**Cause.** A statement with a row limit took another way than one without, and only that other looked whether the routine had more to do.

**Fix.** It is answered once, by its last transaction, which heeds the limit.

**Cost.** None.

**Tests.** `a_call_that_ends_transactions_is_answered_once_under_a_row_limit` (compatibility).

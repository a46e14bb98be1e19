# All statements before one `Sync` had the same `statement_timestamp()`

**Found by** an independent test of everyday use. It was new in 0.6.0.

**How it showed.** A history that a pipeline wrote sorted wrongly. With the time in a key, 99 of 100 rows were dropped by `ON CONFLICT DO NOTHING`.

**Cause.** The time was taken once for a request. PostgreSQL does that only for a simple query.

**Fix.** Each `Execute` after a request's first statement reads the clock as it begins. A whole transaction has only noted its earlier locks by then, where PostgreSQL would have waited for them.
So if such a statement asks for its time, the transaction runs again, and treats the start of each step like a draw. Reading the clock only when it is asked for would have put it after a `pg_sleep` of the same statement.

**Cost.** One reading of the clock for each such `Execute`. A whole transaction that writes and then asks runs twice. A bulk transaction does not, so its time may precede a wait at its commit.

**Test** (session, `later_requests`). `each_execute_has_its_own_time_which_follows_the_waits_before_it`, on a cold table and on a hub.

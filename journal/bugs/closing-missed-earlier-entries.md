# A closing under a row lock missed earlier entries

**Found by** an independent test of clients.

**How it showed.** Payments and a closing procedure all locked one row first. The closing stored `nextval`, the time, and the sum of 200,000 entries. Ten of ten sums lacked entries with lower numbers. 0.5.0 has it too.

**Cause.** The scan made the closing a bulk transaction. Its last run took its place at a snapshot from before it got the row lock, and drew after that.

**Fix.** What it has read since it asked for a row lock must stand once it holds that, or it runs again with the lock ([1360](../decisions/1360-a-lock-that-is-later-than-the-snapshot.md)).

**Tests.** `late_locks` in the session's simulations, with the planted bug `BulkIgnoresLateLocks`.

**Cost.** The lock's other users wait for the whole last run, as in PostgreSQL. A bulk transaction with a late lock opens one more snapshot for each request.

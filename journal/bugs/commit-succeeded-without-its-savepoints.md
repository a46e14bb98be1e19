# A commit seemed to succeed after its savepoints were lost

**Found by** an independent test of drivers and the protocol.

**How it showed.** With JDBC's `autosave` or psycopg's nested blocks, one statement met 40001 or an eviction. The commit returned normally, and the earlier payments were not stored.

**Cause.** The whole transaction was gone. `ROLLBACK TO` got 3B001, which drivers only log, and `COMMIT` the tag `ROLLBACK`, which they do not read.
By reading, there were two more ways. A lost request that ended with `COMMIT` left the session idle, so that a second `COMMIT` succeeded.
And a timeout in a replay could be blamed on a `SAVEPOINT`, after which JDBC would go back to an earlier one of that name, and undo a payment that it had reported.

**Fix.** A session keeps the error that has lost a transaction with savepoints, or one whose instance was evicted, and gives it for `ROLLBACK TO` and `COMMIT`.
A savepoint command that fails, other than by misuse, loses the transaction in that way. See [the decision](../decisions/621-lost-savepoints.md).

**Cost.** A cancel that hits a savepoint command now costs the whole transaction.

**Tests.** `losses` (session), which tries eight ways to lose a transaction in seven states.

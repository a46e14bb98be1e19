# A terminated session seemed to go on

**How it showed.** `pg_terminate_backend` of a busy session gave its client `ERROR 57P01` and "ready", and only then `FATAL`. A pool
could take that connection for a sound one. PostgreSQL sends the `FATAL` at once.

**Cause.** The session reported the termination like any cancel, and the connection ended at its next read.

**Fix.** The socket withholds that error and the "ready" after it.

**Test.** `promises::a_session_is_cancelled_and_ended_from_another_instance` now demands the severity, and failed before.

**Cost.** None.

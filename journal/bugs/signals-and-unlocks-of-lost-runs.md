# A client was not told of a signal that it had sent, or of a lock that it had given up

**How it showed.**

1. `SELECT pid FROM pg_stat_activity WHERE … AND pg_terminate_backend(pid); LOCK t` ended a session and answered with no rows.
   If the target came from a table that changed meanwhile, two sessions were ended and one was reported.
2. `SELECT pg_advisory_unlock(1); SELECT pg_advisory_lock(2)` timed out, and reported only that. The first lock was gone.

**Cause.** A later run was kept from sending a signal again, but not made to come to it, and it no longer saw the session that
had been ended. A run that had waited long released what it had unlocked, so as to cause no deadlock, and went on holding
its answers, which an error then discarded.

**Fix.** A later run is shown the survey from which a signal's target was chosen, and must choose the same; otherwise it gets
40001, before it sends another (`execute/signal.rs`). A long wait lets the answers so far leave, which releases the lock in the
ordinary way. So the rule that a known lock goes only when answers leave has no exception any more.

**Test.** `sql/tests/simulation/signals.rs` and `locks::a_lock_that_is_given_up_before_a_long_wait_is_reported_as_such`. Each was seen to fail.

**Cost.** A transaction that arrives whole can get 40001 in two more cases: the rows that chose a signal's target have changed, or
an answer has that left for a long wait. While the commit itself waits for a table, an unlocked lock is kept. The question about
a signal has changed.

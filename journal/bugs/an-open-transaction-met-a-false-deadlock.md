# An open transaction met a false deadlock

**Found by** reading [what had been left](deadlocks-that-were-none.md), and then shown in the simulator: it got 40P01 at once.

**Cause.** A master took all of a session's lockers for one, also those at a hub whose release was on its way.

**Fix.** If the session waits at its origin and cannot yield, the master leaves such a cycle to the survey, which wants it to last. A true one of that kind takes up to 2 s.
Doing so for all waiters failed: those that can yield then stayed in the cycle, and the survey ended the other party.

From level 5 on the survey knows those locks too, and a cycle that needs one must last for 30 s. It is not ignored, since a hub may keep a lock for which no farewell has been sent.
`an_open_transaction_outlasts_a_release_that_takes_seconds` was a known issue.

**Left.** A waiter that is on a hub itself, by reading.

**Test.** `lock_faults::an_open_transaction_is_in_no_deadlock_with_what_its_session_has_left_behind`.

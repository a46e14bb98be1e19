# An instance that had once crashed in a loop was kept out for 28 s

**How it showed.** In the audit an instance crashed ten times, was mended, served for some seconds, and was killed by the next fault. It was back after 28 s, against 10.

**Cause.** Any life under 15 s counted as one more turn of the loop, and doubled the rest.

**Fix.** After a life of 3 s or more the rest is 8 s at most (`knowledge/relapses.rs`).

**Test.** `sick::a_node_that_has_outlived_its_crash_loop_is_soon_back_after_its_next_death` failed before the fix.

**Cost.** An instance that crashes after 3 to 15 s each time returns every 8 s, and not every 32. One that is mended in the middle of a rest still serves it out.

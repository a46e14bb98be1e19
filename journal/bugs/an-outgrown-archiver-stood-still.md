# An outgrown archiver stood still

**Found by** an independent test of a fix.

**How it showed.** After `upgrade finalize`, an archiver of 0.4.1 copied nothing, and said that no instance served.

**Cause.** It took the refusal of its handshake for a passing failure.

**Fix.** `archive` and `standby follow` end on it. That helps from the next upgrade on: those of 0.4 cannot be told without letting them in.

**Test.** `an_archiver_and_a_relay_that_the_cluster_has_outgrown_end_and_say_why`.

**Cost.** None.

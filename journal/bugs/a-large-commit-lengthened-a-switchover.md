# A large commit lengthened a switchover

**Found by** an independent test of the standby.

**How it showed.** Nobody could write for 38 s.

**Cause.** What committed during the last round of catching up was applied after the demotion.

**Fix.** Commits with runs, or of over 1 MiB, wait during one more round and the demotion.

**Test.** `a_large_commit_beside_a_switchover_is_never_applied_while_writes_are_stopped`.

**Cost.** They wait for up to 3 s, and so does whoever needs their tables.

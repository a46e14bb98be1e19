# A scrub that had given up exited with 0

**How it showed.** By reading. If a disk was away in each of its three passes, `conclave scrub` said so, and succeeded. A script took that for every copy having been read (P45).

**Fix.** It exits with 1. A disk that is still away at the end of an earlier pass remains a notice, as a scrub is advised before that disk is replaced.

**Test.** `a_scrub_fails_if_each_of_its_passes_has_missed_a_disk`. Without the fix it fails, as the command succeeds.

**Cost.** None.

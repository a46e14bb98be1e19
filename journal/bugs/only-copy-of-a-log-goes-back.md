# The only copy of a log went back unnoticed

**How it showed.** Two copies of a log were offline. After a stop of everything the third came back as it was a moment earlier, passed for restarted,
and the last commits were gone.

**Cause.** Only a stamp shows that a disk has gone back, and those came every 2 s.

**Fix.** A write of a log that had fewer than two copies online ends only after a stamp. The disk is then recognised, and the cluster waits for its right contents.

The other copies may also fail between a cold start and the sealing of the log. That was [mended later](sealed-from-one-old-copy.md).

**Test.** `the_only_copy_of_a_log_cannot_go_back_unnoticed`, which failed before.

**Cost.** In that state each group commit also waits for a round of stamps on all disks. With only two failure groups, one disk away is enough for that.

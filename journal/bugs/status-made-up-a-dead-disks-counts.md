# `status` made up a dead disk's counts

**Found by** an independent test of the disks.

**How it showed.** `status --json` gave 0 for `counters`, `refused_writes` and `stalled_ms` of a disk that did not answer, where the reference promises `null`. So it did for `headroom_bytes` without a control node.

**Cause.** Those fields had no way to say that they are unknown.

**Fix.** They are `null` now. The table shows a dash.

**Test.** `the_counts_of_a_dead_disk_are_null` (instance). It needs the new types, so the fault was seen only in the real program.

# Seed 3000700: another change of disks that did not end in 90 s

**How it showed.** A sweep at 49c9f45. A fault that corrupts a disk first waits 90 s for the operator, as the end of [seed 617563](seed-617563.md) did.

**Cause.** The test's fixed wait. Replayed at that commit, the seed adds a disk and removes another: 514 extents of 64 KiB, many of them a move of their own, beside a
load that keeps making files. The first change took 54 s, through two outages of disks. The second was at 62% when the wait ended, and bytes had moved steadily. Nothing hung, and no
promise gives a change of disks a least speed.

**Fix.** In the test: see [the changed tests](../checks/changed-tests-cluster.md). The wait now follows from the seed's own plan, and a change that stands still for 30 s fails.
With only that put into 49c9f45, the seed takes the same course, the changes end after 109 s and 142 moves, and all its other checks hold.

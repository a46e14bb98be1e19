# What earlier audits showed

This was a part of `docs/guarantees.md`, which now says only what holds today. It is kept as it stood before
[the third audit](210-the-third-audit.md).

## How long clients wait

These are benchmarks, not tests. A *stall* is the longest that any payment of a surviving instance's
client took, through all its retries.

| after | bound | worst in the audit | worst on real machines |
|---|---|---|---|
| an instance is killed: any, the control node, the hub, all but one | 2 s | 0.54 s | 0.54 s; **2.15 s** with TLS; **2.4 s** without a standby; **3.6 s** in scenario 1 |
| a busy hub pauses, or is cut off | 2.5 s; it is evicted after 0.6 s, but at most three times in a minute | | |
| any other instance pauses | 4 s | 3.1 s | 2.6 s; 3.65 s with TLS; **4.8 s** without a standby |
| an instance is starved, deadlocked, or behind a slow or lossy link | 3 s until it is evicted | 2.6 s | |
| an instance is drained | 0.25 s | 0.22 s | **0.57 s** |
| a cut between instances, both ways or one | 4 s | 2.7 s | |
| a cut from the vote disks alone | 10 s | 7.5 s | |
| a disk or vote disk dies or pauses | 3 s | 2.0 s | |
| the losing side begins to refuse | as for its fault | 3.5 s | |
| the losing side serves again after the repair | 10 s | 1.4 s | |
| a blocked request gets 57P03 or 08007 | 10 s | 9.2 s | |

The audit's figures are from the runs below. Earlier trials had worse: **4.5 s** for a pause and **1.9 s** for a drain at a
load of 100, and once **1.15 s** for a drain at a load of about 35. Those of real machines are [the bench's](49-the-understudy.md), at 40,000 a second.

## What has been shown

**With runs,** every claim of the audit held through 80 faults and 1.9 million commits, while rows were flushed and compacted all the time
and old payments were resent and read ([journal 151](151-attacking-the-runs.md)). The rest of this section is from before runs.

**The audit** then had 74 faults and 18 claims. It ran on 4 instances and 6 disks with 128 busy clients, several runs at once on one 32-core
machine, at a load of 25 to 95. Three faults need a standby, and so run only with the work on the hub.

| commit | cold rows were | faults | requests judged | committed | result |
|---|---|---|---|---|---|
| **6ffd581**, after a fix to resync | each way in turn | all 74 | 6,370,199 | 5,748,054 | every claim held |
| d9d0269 | on the hub | all 74 | 8,194,640 | 7,477,973 | every claim held |
| d9d0269 | leased to the hub (since removed) | all 71 | 6,291,069 | 5,672,374 | every claim held |
| d9d0269 | spread | 61 of 71 | 3,155,366 | 2,756,566 | every claim held, but **the last round did not finish** |

In that round, of ten changes of disks, `conclave check` grew ever slower under the load, and was stopped after six minutes. Its record
was not judged. It read long values one at a time, which [is mended](146-the-slow-check.md); five of the ten have run spread since.
Earlier runs [found two faults](94-the-second-audit.md), both fixed, and no wrong answer.

**The simulator** ran three sweeps of 20,000 seeds of the whole stack, and **none was wholly clean.** 2,000 seeds aimed at the hub were, at 887285b.

| commit | seeds from | failed | why | now |
|---|---|---|---|---|
| 887285b | 100,000 | 112759 | The test was too slow in filling a disk group. | The test is mended (db2e83c). |
| db2e83c | 120,000 | 121467 | A resync did not flush, so a power cut [left one mirror stale](31-resync.md). | Fixed (6ffd581). |
| | | 124709 | A report through an index fetches one row at a time, and took over 40 s. | [Fixed](145-three-seeds.md) (0660dd8). |
| | | 124840 | A rebalancing that was still moving outlasted the test's 90 s. | Fixed (7a418ea). |
| 6ffd581 | 140,000 | 147699 | A disk server took damage to its header for a swap, and its disk never came back. The others went on. | Fixed (e189969). |

**The customer's scenarios** have 8 instances, 24 disks and 3,000 connections, offering 40,000 payments a second. The second and third ran at
d9d0269 on one 32-core machine, which kept up that rate. The books verified, and every claim held.

1. **Saturated disks: has never passed,** in four runs. The last was of the full 30 minutes, on real machines, at 187f6fa.
   Nobody was evicted at 52,000 I/Os a second, but the quietest 10 s had only 22,300: the one machine that made the load could not keep it
   up. A kill then stalled payments for **3.6 s**. A disk machine was lost, so the pause was not judged, nor the bench's books verified; and a bug in the
   audit raised 148 false objections ([journal 69](69-saturation-on-real-machines.md)).
2. **A 200 GB file extended and truncated under its writers: passed.** None of 5,642 writes to space that was reused went astray.
3. **The hub paused for 20 s: passed,** with 97% of the locks and 2.4 GB of redo, once with the schema changing and once without. No payment
   waited longer than 3.2 s (bound 8 s), nor work that needed nothing of the hub longer than 0.16 s. The disks refused 9 and 18 of the woken hub's writes.

**On real machines,** with the program of d9d0269, TLS, 8 instances and 24 disks on 8 hosts, `observe` ran for 230 s beside the bench. A vote disk's
host lost power, then an instance; there was a 4|4 split and a 12 s pause; and everything lost power twice, the second time with one disk host 32 s
late. Every claim held over 408,948 commits, and the bench's books verified over 5,644,984 transfers. The longest time without a payment was
7.4 s, for over 3 s of which the power was off. But beside the audit's clients, which change the schema several times a second, the bench settled **only 23,900 of 40,000**
payments a second, and 4,000 to 8,000 for 15 to 20 s after the split and each cold start.

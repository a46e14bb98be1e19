# Thrifty merges

## The problem

On 20 million of history, runs are 450 of a payment's bytes. They grow with the ledger: each write of a byte is 172 bytes, and [450](450-merges-in-columns.md) has 7.5 writes at 100 million and 21 at 12 TB.
A layer and a rewrite each cost a payment about 1.3 µs, so fewer merges cost no processor time. They do cost reads of old rows, and space for overwritten ones.

## When a merge is due

The real planner in its model, for one table. Each cell has the writes of a byte, and the mean and the greatest depth. The first rank is the bottom.

| flushes merged at once | what a base waits for, in its own size | 5 GB to 20 | 5 GB to 90 | 6.5 TB, 600 flushes |
|---|---|---|---|---|
| 2, as before | 0.5 | 7.6; 4.4, 6 | 11.5; 4.8, 7 | 12.7; 8.3, 11 |
| 4 | 0.5 | 6.6; 5.0, 7 | 10.2; 5.5, 8 | 11.1; 8.7, 12 |
| 4 | 0.5 at the bottom, then 0.8 | 5.8; 5.3, 8 | 8.4; 6.0, 10 | 8.2; 9.7, 14 |
| 4 | 0.5 at the bottom, 2.5 for five ranks, 0.8 for three | 5.1; 5.9, 10 | 7.3; 6.8, 11 | 5.7; 10.9, 15 |
| **4** | **1 at the bottom, 1.5 for five ranks, 0.8 for three** | **4.3; 5.9, 9** | **6.9; 6.8, 11** | **6.6; 10.5, 14** |
| 4 | 1 at the bottom, 2.5 for seven ranks, 0.8 for three | 4.3; 6.4, 11 | 6.5; 7.3, 12 | 6.1; 11.3, 16 |

Above those ranks the old rule holds, so depth limits itself. A base's rank was chosen over the column's whole depth, since a merge must not leave the plan because one above it has ended.

**It applies only while all runs grow by 8 MiB a second,** until that has halved, and never on tight disks. At 40,000 payments a second the disks have room, and nothing changes.

## How fast they go

The first guess was half the pace, for half the bytes. In the policy's model, at 200,000 a second on 2 TB, the depth then reached 19 and new work was throttled: a merge's inputs lie there for longer, and it now has more.

| part of the pace; further layers before haste | mean depth, empty ledger; 2 TB | greatest | throttled |
|---|---|---|---|
| 0.5; 2 | 10.8; 14.2 | 19 | 1% |
| **0.75; 1** | 8.9; 12.4 | 17 | never |
| 1; 2 | 8.5; 12.2 | 17 | never |

That model's stand-in for the planner now follows the same rule. Its assertions are unchanged.

## Giving way

Pausing in the disk servers after a slow background write was tried first ([1020](1020-packing-rows-by-column.md)). Loading took twice as long, and disks were reported as slow.
Instead a thrifty member compares the time of its runs' recent writes with their usual time, and merges go at a quarter to one and a half times their pace. Nothing has to be known of the device.

A checkpoint's pace comes every 25 ms, and what it made due left within about 6 ms, at some 900 MB/s by arithmetic. It is now spread over the tick.
**Neither of these two was measured by itself.**

## Measured, with the packing of logs

An idle 32-core machine, *customers*, 8 instances, 24 disks and 3,000 connections, without link-time optimisation or a profile. *Off* is the same program with all these changes switched off.
**Each row is one run,** and only the first had its books verified. That one was also disturbed: the host kept the processors waiting for 56 s. About the first minute of each cluster has its log's fillers.

| history; offered; seconds | | settled | p50, p99 in ms | longest gap, ms | bytes a payment |
|---|---|---|---|---|---|
| 100 million; 200,000; 182 | on | 200,090 | 221, **1,622** | 38 | 1,674; about 1,470 after the first 52 s |
| the same; 91 | off | 188,119 | 243, 5,472 | 213 | 2,343 |
| 40 million; 150,000; 48 | on | 150,017 | 6.8, **22** | 71 | 2,179 |
| the same | off | 150,008 | 6.2, 32 | 82 | 2,701 |
| then 120,000; 36 | on | 120,049 | 5.9, 13 | 11 | 2,238 |
| then flat out; 20 | on | 220,503 | 13, 26 | 27 | 1,546 |
| disks in memory, 40 million; 170,000; 50 | on | 169,949 | 6.0, 27 | 33 | 2,134 |
| then 200,000; 30 | on | 200,034 | 6.5, 90 | 13 | 1,618 |

**The rate holds, and the target's p99 is missed.** The tables had up to nine layers, where the shorter run without thrift had six. Runs were 414 bytes against 530, over unequal times; thrift was not timed by itself.

**What stands in the way** is now the hub. Flat out gives only a tenth more than the target, with a third of a payment's time in the hub's queue, and p99 is missed with disks in memory too.
A slow spell of the device costs up to a tenth of the rate, where it cost a quarter, but that backlog takes as long again to clear. A release build was not tried.

## Not built

- **Packing pages on the hub's link.** It would save about 180 of some 1,100 bytes, for processor time on the hub, which is scarcer.
- **Logging an emptied leaf in place of writing it.** About 60 bytes, by arithmetic, and it would need an exception to the marks.
- **Stopping at the newest layer,** and anything for filters that do not fit ([980](980-twelve-planes.md)). Thrift's further layers make both worth more. Reads of old rows under thrift were not measured.

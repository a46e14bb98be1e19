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

# The standstills were a full log

## The problem

Offered 200,000 payments a second on 60 million of history, 0.5.0 settled about 165,000, and all commits stopped for 3 to 8 s at a time. The log said that requests waited for `other`.

## The trace

One run each, of 2ce8a417 without link-time optimisation or a profile, on an idle 32-core machine: 8 instances with caches of 4 GiB, 24 disks as files on its one device, and 3,000 connections.
`scripts/sustained.py` made the figures. The host kept the processors waiting for 34, 161 and 154 s, so the last two runs were disturbed. The books were not verified.

| | thousands a second | longest gap | bytes a payment | of those, pages; runs |
|---|---|---|---|---|
| default, 100 s | 168 | **1,066 ms** | 3,037 | 764; 666 |
| disks in memory, 60 s | 174 | 38 ms | 2,940 | 757; 368 |
| `redo_target` of 3 GiB, 100 s | 175 | 65 ms | 2,724, with fillers throughout | 227; 524 |

The rest is the five logs, 950, as much again in a ring's first lap, and the doublewrites, at half of the pages. The default run had this:

| seconds | thousands a second | device: MB/s; thousands of requests a second; ms for one | log, MB | payments waited for |
|---|---|---|---|---|
| 6 to 10, no checkpoint | 201 | 570; 22; 0.5 | 367 to 628 | the log's write, 59% |
| 11 to 19, a checkpoint | 183 | 770; 28; 0.6 | to 1,164 | the same, 63% |
| 23 to 36, the next | 154 | **460; 20; 1.8** | to 1,340 | the same, 75% |
| 37 | **7** | 680; 31; 0.4 | **1,342, which is all** | |
| 38 | 156 | 540; 25; 0.4 | 744 | **`space`, 62%** |

**The log was full.** While the device is slow, a checkpoint falls behind, since it has two places in each disk's queue and shares them with merges. Payments went on at nearly their full rate,
and nothing told them of it. Only the checkpoint's end makes room, so they then stopped for all that it had left. This machine gave one such stop, of a second. That the longer ones were the same is inferred.

`other` was no wait at all. Under load few requests are timed, and the watchdog gave that name to all the rest. They now count with the commonest wait of those that are.

### The device

It is a virtual one with one queue, under ext4 without a journal. `scripts/device.py`, once, for 7 to 28 s a row:

| beside five logs that write 16 KiB durably | MB/s | the logs' p50, p99, longest in ms |
|---|---|---|
| nothing | | 0.4, 0.9, 3 |
| 1 MiB at a time, paced; fresh or written before | 690 | 0.4, 6, 19; 0.4, 6, 39 |
| the same from 24 writers, fresh | 5.6 GB at once, then **590** | 0.3, 36, 141 |
| written before | mostly **750**, and 3,300 at best | 11, 83, 159 |
| 8 KiB at random, not durable | **22** | 30, 76, 127 |
| holes of 32 MiB | 5,000 | 0.4, 1, 291 |

So its limit is 600 to 750 MB/s, and not the 1,400 of [401](401-the-size-of-a-log.md). Under payments it was **three times slower for about 13 s in every 35,** in both runs, with or without a checkpoint.
It then took 13,000 to 20,000 requests and 270 to 570 MB a second. The period suggests the host's write-back of its cache, which cannot be seen from inside.
A durable write passes that queue three times: the data, the file's inode, and a flush. The disk servers' threads waited more for the inode than for the flush.

Wrong guesses: holes and discards, of which the slow spells had next to none; first writes to fresh extents, which cost no more; and memory as a cure, since this build is also short of processors.

## What was built

**Admission goes by three debts** (`policy/throttle`). Each gives the part of the present rate that it can bear, and the least holds, down to 2,000 a second.

- *The log.* Its free room is spread over the time that a late checkpoint still needs, by the pages that are left and its speed. One that stands still is given as long again, so the room is never used up.
  Nothing is held back while the log has room for 6 s: a paused disk is given up sooner, and payments must not pay for that pause.
- *Merges.* Each layer beyond 18 takes 30% off the rate at which the trouble began. What waits in the leaves counts as layers. Merges that wait for space or for a disk hold nothing back.
- *The cache,* as before.

| by itself | before | after |
|---|---|---|
| simulated, with slow checkpoints, 20 s: longest gap; commits | 2,271 ms; 8,388 | **14 ms**; 6,664 |
| the policy's model, with merges of 10 MB/s, for an hour | the cache overflows | 158,000 a second, and at least 31,000 in any tick |

The first row has a price: a fifth fewer commits. The guess is that a thin, steady stream pads more of its log's blocks than bursts do.

Real processes, in turn, on 8 cores of a busy machine and its device: 3 instances, logs of 96 MiB, 3 million even accounts, 1,000 connections, flat out for 12 s. The books verified in all.
The new program also has the packed ring below, and a few unrelated changes. Its third run met the machine's highest load.

| | 2ce8a417 | after |
|---|---|---|
| longest gap, ms | 213; 535; 217 | **42; 11; 48** |
| thousands a second | 83; 86; 86 | 89; 92; 62 |
| p99, ms | 24; 22; 31 | 23; 21; 44 |

A checkpoint that is far behind, with half of the log in use, also writes in the class of evictions, and so no longer queues behind merges. That was not measured by itself.

**A log keeps more, but only when that pays.** Room in a ring was counted as if nothing were packed, and payments pack to 61%. What packing saves now comes back once the frame is durable, up to twice the ring.
With 1,536 MiB that is 2.5 GB. Rings of 3.5 GiB would have done as well, but take 19 GB for each instance that has been the hub, and double the logs' writes for 100 s.
A log outgrows 1 GiB only while a warm spare follows it, and only so that rounds begin 30 s apart. So at 40,000 a second nothing changes, and no recovery is longer.

**A tree's merges share one budget.** Each used to have its own floor, so that twelve columns that fell due together took twelve times as much. And each layer beyond nine doubled the pace, whatever the size.
Now each layer beyond what the size needs adds a fifth. The policy's model, at 200,000 a second for an hour, in MB/s with reads and copies; each cell has an empty ledger, and one of 2 TB:

| pace for each needed layer; for each further one | mean layers | most that merges asked for | thousands a second |
|---|---|---|---|
| before | 7.0; 9.7 | 1,890; 3,150 | 199; 184 |
| 0.6; 1.4 | 9.5; 12.6 | 1,650; 2,410 | 200; 198 |
| 1; 1.15 | 9.3; 12.7 | 1,370; 1,600 | 200; 199 |
| **1.25; 1.2** | 8.0; 11.5 | 1,520; 1,830 | 200; 199 |
| 1.5; 1.15 | 7.4; 11.2 | 1,140; 1,560 | 200; 199 |

**Evenness costs one or two layers,** since a merge's inputs lie there for longer. The first guess, a low pace with steep haste, was worst: it only moved the waves to a greater depth.

## Measured at 200,000 a second

**The target is missed.** The same machine and shape, in turn, with **only 20 million of history, for 70 s,** and again without link-time optimisation or a profile. No run was disturbed by the host's processors.
9e536c73 has other changes of the same day too, so only the bytes are this one's by itself. Its books verified in all three runs; the old program's were not checked.

| | 2ce8a417 | 9e536c73 |
|---|---|---|
| thousands a second | 196; 191; 196 | 200; 181; 191 |
| p50, ms | 963; 518; 255 | 75; 2,163; 11 |
| p99, ms | 2,089; 3,392; 1,761 | 1,155; 6,914; 3,260 |
| part of the time with p99 within 25 ms | 0; 9; 20% | 20; 28; 51% |
| longest gap, ms | 104; 351; 77 | 59; 127; 101 |
| bytes a payment | 2,836; 2,818; 2,797 | 2,357; 2,466; 2,465 |
| of those, pages | 783; 771; 774 | 352; 400; 369 |
| of those, runs | 402; 378; 376 | 454; 430; 505 |
| bytes a payment in the last 30 s, after the ring's first lap | 2,430; 2,540; 2,690 | 2,010; 2,290; 2,260 |
| then the hub is killed at 40,000 a second, once: redo; gap; longest wait | 1,020 MB; 213 ms; 610 ms | 1,141 MB; 199 ms; 565 ms |
| or all instances are, once | 917 MB; 2.8 s; 6.7 s | 979 MB; 1.6 s; 4.8 s |

The rate and p99 follow the device's slow spells, which lasted from 10 to 30 s, and not the program. Nothing was throttled, and the old program had no stop of seconds here either, so these runs do not test the throttle.
The log reached 2.3 GB, but both kills fell soon after a cut. **So the longest recovery was not timed,** and would have up to 2.3 times as much to read.
One or two timed requests in each run still stood still for `other`. Which wait that is was not traced.

### Where the time goes

Of the three runs of 9e536c73.

| | |
|---|---|
| the limit | The device: 590 to 750 MB/s, or 260,000 to 330,000 payments a second at 2,260 bytes. The processors: 32 at 124 µs, or 258,000. A payment needs about 1 ms: half an interval of the log, and a durable write. |
| took | 181,000 to 200,000 a second, and 8.0 to 10.5 ms in the instances. |
| typical; slowest 1% | 11 to 2,163 ms; 1.2 to 6.9 s. Nearly all of that is the clients' queue for one of the 3,000 connections. |
| the machine | It computed for 72 to 78% of the time, with the clients. The device had 12 to 17 requests under way. |
| a payment | Waiting for the log's write 61 to 65%, in the hub's queue 13 to 14%, sending 12 to 14%, waiting for a processor 7 to 8%, computing 1%, and reading a disk under 1%. |
| why the last were last | They came during or after a slow spell of the device, when a request took 0.9 to 1.9 ms and not 0.3. The log's wait then rose to 76%, and 3,000 connections carried only 142,000 to 193,000 a second. |

**What stands in the way** is that device's slow spells, and then the processors: with only a quarter of them idle, the backlog of a spell takes longer to clear than the next takes to come.
The five logs are now the largest part of the bytes, at 950, and of the device's requests. The rate of the new program with disks in memory was not measured.

## Not built

- **A budget in the disk servers.** In a slow spell without any checkpoint the device's queue was still 22 to 32 long, and merges are few requests. Only fewer bytes and requests help there.
- **Merging less often.** A ratio of 1 would save about 200 bytes, for 0.6 layers ([450](450-merges-in-columns.md)). That pays only once a search for a last entry stops at the newest layer.
- **Packing pages on their way to the disks.** It would take about 200 bytes a payment off the hub's link, and none off the device.
- **Skipping leaves that a flush is about to empty.** The trim dirties them too, and the log cannot be cut without them.

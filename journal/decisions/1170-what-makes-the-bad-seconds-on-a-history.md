# 1170. What makes the bad seconds on a history

**The target of 200,000 payments a second at a p99 of 25 ms is missed again, and nothing was changed.** None of the constants that were tried gained more than like runs differ.

## The problem

On a history, 200,000 a second [had p99s of 32 to 494 ms](../checks/hot-rows-and-a-history-beside-0.5.0.md), and of 1.6 s on 100 million ([1021](1021-thrifty-merges.md)).
The suspects were the device's bytes, waves of merges, admission, the hub's threads, and a full machine.

## Method

*Customers* with 10 million accounts, 3,000 connections, 8 instances and 24 disks, on virtual machines of 32 cores (AMD EPYC). Each letter is a fresh machine.
The program was a release build of 95bbc2c1, with a new profile; B's also had switches, and A's had no LTO or profile. **Each row is one run, and only F's books were verified.**

| | disks; history | offered; seconds | settled | p50, p99 in ms | cores that the host withheld, in the mean |
|---|---|---|---|---|---|
| A | device; 40 million | 200,000; 84 | 118,834 | 15,794; 35,652 | **7** |
| | memory; 40 million | 200,000; 40 | 157,494 | 5,866; 9,110 | **2.8** |
| B | device; 40 million | 200,000; 90 | 171,403 | 5,407; 13,369 | **2.8** |
| C | device; 40 million | 200,000; 75 | 200,100 | 8.3; 259 | 0.1 |
| | memory; 40 million | 200,000; 48 | 200,081 | 6.3; 87 | 0 |
| D | memory; 40 million. The run on the device timed out. | 200,000; 46 | about 60,000 | 19,137; 35,127 | **15** |
| E, under `perf` | device; 40 million | 180,000; 62 | not noted | 15; 1,573 | 0.1 |
| | memory; 40 million | 200,000; 44 | not noted | 83; 1,081 | 0.7 |
| F | device; 100 million | 100,000; 20 | 100,087 | 5.7; 12.6 | up to 0.4 |
| | | then 200,000; 180 | **195,019** | 5,702; **8,913** | 0.6 for the first 80 s, then none |

## Where the time goes

Of F at 200,000, but for the rows that name C.

| | |
|---|---|
| the limit | The processors: 32 at 128 µs, or 250,000 a second. The connections: 3,000 carry 200,000 only while a round trip takes at most 15 ms. |
| took | 195,000 a second; 161,000 to 219,000 in periods of 10 s. The longest gap was 113 ms. Nothing was throttled. |
| a payment | 10.3 ms in the instances: the log's write 57%, the hub's queue 18%, sending 14%, waiting for a processor 8%, computing 1%. All the rest of its seconds it waited for one of the connections. |
| the device | 366 MB/s, or 1,878 bytes a payment, in 22,000 requests a second. |
| the machine | 22 to 27 cores computed. The other five to ten idled, even while there was a backlog. |
| cores at work, and threads waiting for one, in C | The hub 8.0 and 2.7; the seven other instances 10.2 and 7.7; vote disks 0.9 and 1.6; other disks 1.0 and 2.1; the clients 3.7 and 0.5. |
| why the last were last | They came after a spell in which the device took 0.7 to 1.0 ms for a request. Those four periods carried 161,000 to 183,000. At 0.2 or 0.3 ms, six carried 205,000 to 219,000. So 10 bad seconds take about 20 good ones to clear. |

## The causes

In E each quarter of a second had its waits, the device's counts, a profile, and the kernel's stacks of the vote disks' threads. These are coincidences in time; none was removed to prove it.

1. **The device's latency, not its bytes.** C's device took 3,000 MB/s of large writes, and payments used 400. In nine of E's ten worst spells it took 200 to 460 MB/s, but 1 to 3 ms for a request, not 0.4.
   Several had no checkpoint and no merge. A log's write passes the device three times, so its wait rose from 4 ms to between 10 and 14, and once to 42. Cores idled meanwhile.
2. **A cluster's first ten seconds.** Six of E's ten worst spells on the device lay there, and six of eight with disks in memory. The load's logs are checkpointed, a warm spare is filled, and the caches touch their memory for the first time.
   Then the load's logs are released, at 2 GB/s of holes, and ten threads of the vote disks wait to write to their files. The backlog from all this sets the p99 of a short run. Let such a run begin at a lower rate.
3. **Threads wait for a processor while others are idle.** See the next table. The guess is that the kernel stops looking for an idle core on a machine that is four fifths full.
4. **The end of a large merge,** in both runs of C and of E. In one of them the instances spent 1.5 cores on clearing fresh memory. It cost p99s of 80 to 180 ms, for a few seconds at most.

**With disks in memory the same program carries 288,000 a second flat out,** against 218,000 on the device, whose history had by then grown a little more. It too missed the p99 at 200,000, by causes 2 and 4.

## What was tried

One cluster ran flat out, and the variant changed every 2 s, in a shuffled order. A row has the thousands a second of its turns, sorted, and the median ms that a forwarded call took.

On C, which was quiet:

| | device | ms | disks in memory | ms |
|---|---|---|---|---|
| unchanged | 208, 214, 216, 221, 227, 253 | 7.8 | 272, 288, 291 | 6.7 |
| **Cores of their own:** 11 for the hub, 2 for each other instance, 4 for the clients, 3 for all disks | 207, 253, 262, 264, 269, 274 | 5.5 | 289, 290, 292 | 3.7 |
| 11 for the hub, 2 for the vote disks, and 19 for all others | 218, 230, 241, 249, 250, 252 | 4.6 | | |
| all but the hub and the vote disks at `nice` 6 | 189, 210, 222, 228, 229, 230 | 5.6 | | |
| a loop of idle priority on each core, so that none halts | 148, 164, 186, 204, 207, 216 | 9.7 | 260, 270, 289 | 6.0 |

On B, from which the host withheld two cores, so that a gain of less than a tenth could not show:

| | thousands a second | ms |
|---|---|---|
| unchanged | 139, 171, 179, 182 | 10.9 |
| the kernel's time slice at 100 µs for disk servers | 137, 162, 184, 187 | 10.4 |
| at 300 µs for those and the hub; for all servers | 122, 164, 183, 186; 126, 167, 172, 186 | 10.2; 10.4 |
| the other instances in `SCHED_BATCH` | 144, 156, 183, 183 | 11.2 |
| they wait three times as long to wake a thread | 160, 173, 185, 189 | 10.1 |
| they wait 150 µs, not 400 | 131, 137, 163, 170 | 13.0 |
| they have two threads, not 16 | 170, 177, 180, 202 | 9.1 |
| the hub waits 150 µs | 173, 175, 177, 178 | 11.4 |
| the hub has 24 threads, with as many calls at once as before | 164, 168, 173, 178 | 11.2 |
| the hub runs 8 calls at once, not up to 14 | 147, 159, 165, 172 | 12.6 |
| a log's write every 2 ms, not 1 | 166, 169, 186, 202 | 10.1 |
| every 0.5 ms, with six in flight | 157, 167, 177, 195 | 10.7 |
| sockets are polled every 400 µs, not 100 | 159, 173, 177, 194 | 10.9 |
| all but the hub and the vote disks at `nice` 6 | 163, 174, 190, 191 | 8.2 |

The same turns at an offered 150,000 showed nothing, since one turn's backlog spoiled the next.

**Only cores of their own gained: a fifth, on the device.** That was not built in. The hub moves, a server cannot know who shares its machine, and separate machines have this already.
It was not tried at an offered rate. Fewer threads beside the hub, and rarer writes of the log, are the two worth another trial on a quiet machine.

Wrong guesses: the device's bytes; admission; the hub's number of threads; and that halted processors wake too slowly.

## The hub's further 3 µs were not traced

`make instructions` had measured nothing since a283fcbf: Valgrind dies of the process that shares an instance's memory, and of rustix's search for the vDSO. `scripts/valgrind-shim.c` now refuses both.
These are the release build's instructions, counted once on a machine with a load of 70, which may swell whatever goes by the clock. No limit was changed.

| | counted | limit |
|---|---|---|
| `transfer`; `read`; `history` | 80,551; 33,613; 99,840 | 81,500; 36,100; 164,000 |
| `pipeline` | **94,677** | 94,600 |
| `forwarded`: origin; hub | **37,298**; 89,002 | 33,900; 99,600 |
| `forwarded-read` | **19,457; 34,200** | 15,000; 31,000 |
| `forwarded-pipeline` | **67,966; 109,351** | 32,300; 93,700 |

**So the check fails.** The origin there is also the warm spare, and 43,487 of its pipeline's instructions are in trees and pages. A forwarded single call is well within the hub's limit.
The two builds that were compared function by function had been inlined differently, so their sums say nothing. The largest new function on the hub is the packing of logs by column, at about 3,700 instructions, for which zstd saves 2,400.

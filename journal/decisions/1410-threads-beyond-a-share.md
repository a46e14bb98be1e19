# 1410. Threads beyond a share, and the suspects of the bad seconds taken away

**The target of 200,000 payments a second for ten minutes at a p99 of 25 ms is still not met.** One change lowers the price of a payment by up to 10 µs on a shared machine that is full. Two more remove work that did not depend on the load.

## The problem and the method

[1170](1170-what-makes-the-bad-seconds-on-a-history.md) named suspects, and removed none. Here each was taken away by a switch, on virtual machines of 32 cores with 8 instances, 24 disks on one device, and 3,000 connections.
*Release* is a release build of 3fcbaf67 with the profile of 0.6.0. *Plain* has neither that profile nor link-time optimisation, and costs a fifth more. In *turns*, one cluster ran flat out and the variant changed every 2 s, in a shuffled order.

**The host disturbed many runs,** so each has the seconds for which it kept the processors waiting. Each row is one run, and no books were verified. The runs of 200,000 all lay within the log's first lap, with its fillers.

## Where the time went

*Release*, *customers* on 60 million past transfers, offered 200,000 a second for 60 s. The host's wait was 55 s.

| | |
|---|---|
| the limit | 32 processors at 111 µs are 288,000 a second. Flat out, another such cluster settled 268,000 for 8 s. The connections carry 200,000 only while a round trip takes at most 15 ms. |
| took | All was settled. The typical payment took 10.5 ms, and the slowest 1% 967 ms. |
| a payment in the instances | The log's write 5.0 ms, sending 1.1, the hub's queue 0.9, waiting for a processor 0.6. |
| µs of computing; of threads waiting for a processor | The hub 34; 13. The other instances 48; 37. Disk servers 11; 20. The clients 18; 2. Nine cores idled. |
| why the last were last | For some seconds the device took up to 1.6 ms for a request, against 0.3. Fourteen cores idled then, and the backlog grew to a second. |

## The suspects

| *release*, offered 200,000 | history; seconds | p50; p99, ms | quarter-seconds over 25 ms | the host's wait, s |
|---|---|---|---|---|
| unchanged | 60 million; 60 | 10.5; 967 | 53% | 55 |
| the vote disks hold no data | 60 million; 60 | 7.3; 87 | 19% | 24 |
| no device: disks in memory | 40 million; 60 | 5.5; 44 | 9% | 4 |
| each process has cores of its own | 60 million; 45 | 6.6; 28 | 7% | 1 |

**That order is also the order of the host's waits,** so the rows prove only that neither the device nor the sharing of cores is the sole cause. Turns are fairer. These are *plain*, on 20 million, and the host's wait was 0.4 s:

| | thousands a second; least and most of five turns |
|---|---|
| unchanged | 219; 201 to 237 |
| a log's write passes the device once, and is not durable | 230; 205 to 253 |
| twice: the data, and a flush through another file, which spares the inode | 213; 202 to 226 |
| a log's write every 2 ms | 225; 205 to 253 |
| cores of their own | **249; 234 to 263** |

- **The log's three passes** cost at most a twentieth while the device is quick. No slow spell fell into these turns, so their cost then is still unproven. Two passes gain nothing.
- **Holes** are no cause in a steady state. None was punched in the twelve bad seconds on the device that were looked at.
- **Threads that wait** are the largest cause that is ours. See below.
- **The end of a large merge was not isolated.** With memory never given back, 22 huge pages a second were cleared, where the runs before had 55 to 70. The host spoiled that run and its twin, so no gain was shown.
  In a profile of the whole machine the hub spent 0.4 to 1.1 cores on clearing pages during four of seven stalls of 30 ms or more. In the three longest, nearly nothing ran at all.
- **The host.** On a young ledger at 170,000, it withheld 0.3 cores in the best half of the quarter-seconds, whose p99 was 11 ms, and 2.8 in the worst twentieth, with 36 ms.

## What was built

**An instance calls threads beyond its share of the machine only for work that it does.** A backlog of 400 µs used to call another thread, up to 16. On a full machine a backlog mostly means that the threads which are awake wait for a processor.
So seven instances that computed on 1.5 cores each had as many again waiting. The share is three quarters of the cores, divided among the instances. Beyond it, an instance may have half as many threads again as were busy in the last 8 ms.
An instance that is alone, the hub's workers, the relief of a long poll, and clients that converse are not limited.

| *plain*, in turns | thousands a second | the other instances: µs of computing; of waiting | the host's wait, s |
|---|---|---|---|
| unchanged | 194; 184 to 201 | 55; 92 | 25 |
| a fixed limit of 4 | 201; 187 to 209 | 51; 48 | |
| a fixed limit of 3 | **213; 205 to 217** | 47; 35 | |
| on another machine: unchanged | 151; 68 to 216 | 61; 116 | **341** |
| as built | 188; 130 to 225 | 51; 49 | |
| a fixed limit of 3 | 176; 122 to 220 | 51; 35 | |
| all clients on one instance: unchanged | 214; 203 to 228 | 49; 20 | 2 |
| as built | 219; 199 to 236 | 47; 17 | |

A fixed limit would starve an instance that has all the clients. The gain in rate of what was built is not shown beyond the noise; that in processor time is. A limit of 2 saved as much time, and gained no rate.
No gain in rate showed from: a quarter of the batches between members, five times the patience, latches that never yield, eight workers on the hub, or rarer looks at the sockets.

**Fillers are one block and a count.** The log's writer made each stretch in memory, up to 8 MiB for each vote disk, and the disk's client then compared it with itself.

**Two scans of whole tables went.** A warm spare added up its 1,024 partitions five times in each tick, and now keeps their sum. Each step of a checkpoint looked at every frame of every cache, which took up to 1.5 cores during stalls. It now stops at the last frame that was ever used.

Together, on a young ledger at 150,000 for 10 s, p99 was 17 and 21 ms, against 25 and 22. That is within the noise, and they were not timed one by one. But **`make instructions` passes again, with no limit raised:**

| release builds with the profile of 0.6.0 | before | after | limit |
|---|---|---|---|
| `pipeline` | 98,872 | 82,834 | 94,600 |
| `forwarded`, origin | 34,018 | 26,523 | 33,900 |
| `forwarded-pipeline`: origin; hub | 74,542; 96,340 | 30,510; 92,456 | 32,300; 93,700 |

The later build also has a dozen other commits. Those scans go by the clock, so Valgrind's slowness had magnified them. So does a chain's pause, which gives a pipeline a write of the log for every few calls. Like counts therefore differ by several thousand, and the hub's margin is thin.

**Taken out again:** looking at the places ahead of a log in a task of its own. Its gain was not measured, and two simulated tests failed on the histories that it gave them.

## The loss of 5.6% did not repeat

[It](../checks/what-the-fixes-of-0.7.0-cost.md) was of whole payments through 1,000 connections. In the same case, with release builds in turn and a host's wait of 2.5 s, 0.6.0 settled 162,000, 182,000 and 183,000 a second, and 3fcbaf67 182,000, 182,000 and 172,000.

## Bursts

*Release*, the full mix at 40,000 with threefold bursts, on 2 million accounts, for 9 or 10 s each. The host's waits were 2 and 6 s. **Nothing was changed, and the target of 25 ms is missed while a report runs.**

| | p99, ms |
|---|---|
| as the bench sends it, with 8 threads | 39; 33 |
| with 12 threads; with 5 | 31; 58 |
| **without its report** | **17** |
| a report at a time on the hub; on another instance | 31; 27 |
| fourteen small reports a second, on another instance | 28 |

So the client is not the cause, and the report is. Small reports cost as much as large ones, which points at the opening of a snapshot: every answer is held back for three rounds of messages among all members. That was not proven by taking it away.
A payment and its read cost 250 µs there, so by arithmetic a burst takes up to 30 cores.

## What stands in the way

[The last comparison](../checks/speed-before-the-profile-of-0.7.0.md) has the table from afterwards, and losses that are yet to be traced.

- A slow spell of the device, or a host that withholds two cores, takes the round trip beyond 15 ms. With disks in memory on a quiet host, p99 was still 44 ms, and the worst seconds had up to twice the usual work in the disk servers and in clearing memory.
- Cores of their own still gain a seventh. That is for the operator of a shared machine to arrange, for the reasons in 1170.
- The largest single costs are misses of the processor's caches: prefix ends and filters are 16% of an origin's time, and finding and reading leaves 13% of the hub's.

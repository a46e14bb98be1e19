# Where the time goes

## The question

It was written before any machine was borrowed. In the customer's layout, 8 instances and 24 disks on separate machines with 3,000 connections, what does a payment on a history wait for,
and which machine is full first? One machine cannot tell: there all processes share the cores and one device, and a round trip costs nothing.
The least that can is 8 machines for instances, 12 hosts of two disks, and 3 for clients: 136 cores.

## Before the round's work on speed (2ce8a417)

**This is 300 million past transfers, or 26 GB, not the customer's 12 TB.** The layout is the customer's. Each figure is one run, and all took 33 core-hours.
The build had no link-time optimisation and no profile, which costs about 1.4 times the processor time. The machines are virtual, 2 to 3 ms apart, and their tunnels use their own cores.
Instances had 8 cores and caches of 12 GiB. TLS was off. `slow_instance_ms` was 0, since a first load had died when a loading instance was evicted as slow.
The books verified afterwards, with all 322,217,434 acknowledged transfers. `scripts/breakdown.py` made the figures.

| *customers*, 3,000 connections unless named | took | the limit, and how it is counted | half, 90% and all of the machines; or p50, p99 | what the machines did | why the last were last |
|---|---|---|---|---|---|
| loading, from 3 machines | 228 s | 21 s: 52 GB with both copies, through 12 hosts at 200 MB/s | 208, 228, 228 s | **They waited.** Instances computed 17%, loaders 15%, and devices were busy 20%. | One share has the busiest account. |
| **40,000 a second,** for 60 s | | 7 ms: three round trips and a write | **12.9, 72 ms** | **They waited.** The hub computed 44%, the others 18%, and devices were busy 23%. Of a payment's 9.8 ms in the cluster, 4.7 went to its log, 3.8 to the way to the hub, 1.0 to queues for processors and 0.1 to reads. | Slower machines. Their hosts withheld up to 72% of an instance's second, and 38% of a client's. The two most starved instances had p99s of 24 and 26 ms, and the others 19. In the worst seconds only the way to the hub grew. |
| 100,000 a second, for 50 s | | the same | 20, 1,040 ms | The hub computed 69%, and sent 207 MB/s. Of 15 ms, 7.8 went to the log, 4.6 to the way and 2.5 to queues. | One machine of clients fell behind, as its connections were all in use. The other two had 70 and 90 ms. |
| flat out | 127,000 a second | 175,000: the hub's 8 cores at the 46 µs that a payment took there | 22.8, 43 ms | **The hub was busy:** 76%, of which 27 in the kernel, and 268 MB/s sent. The others computed 24%. The log took 9.3 ms. | They queued at the hub, all alike. |
| 66 pipelines of 128 | 191,000 a second | 195,000: the hub's link, 400 MB/s at 2,050 bytes a payment | 40, 115 ms | **The hub's link was full:** 392 MB/s. Of 25 ms, 8.1 went to the log and **5.9 to reads of runs,** although only 2% of payments read one. | A chain waits for the slowest read of any of its calls. The two starved instances took twice as long. |
| statement by statement, 66 connections | 350 a second | 640: the busiest account is in 12% of payments, and is held for six round trips and a write | 50, 1,650 ms | They waited, for that row. | They were in its queue. |
| the hub loses power at 40,000 a second | 3.4 s, the longest wait | 0.7 s: 0.6 s of silence, and the fence | pages open: 0.9 to 1.0 s after the suspicion. Rebuilt: 1.6 to 3.6 s | Detection took 0.67 s, the fence 0.02, the seal 0.15, and reading the redo 0.7. | The most starved instance was last to rebuild its pages. |
| verifying, from 3 machines | 102 s | 11 s: one copy of 28 GB | 64, 102, 102 s | not measured | One share has the busiest account. |

**What follows from it.**

- At the customer's rate nothing is full. A payment takes twice the limit, since it waits for the log's write in flight and for the chain before its own. Its tail is that of the machines.
- Above it the hub's link fills first, and then its cores. So each byte that the hub sends counts more than a byte on a disk, and checkpoints are half of them.
- One needless read in fifty payments is a quarter of a pipeline's time.
- A load does not outlast an eviction, and uses a tenth of what the machines can do.

## After the first changes (964033a5)

The question was the same, and so were the layout, the kind of build and the history. **The machines were others, some of an older kind, so the rates cannot be compared.** Shares, bytes and counts can.
Each figure is one run of 10 to 40 s, and all took 43 core-hours. The books verified, with all 315,110,869 acknowledged transfers.

| | took | the limit | half, 90% and all; or p50, p99 | what the machines did | why the last were last |
|---|---|---|---|---|---|
| loading | 251 s | 21 s | 234, 251, 251 s | not measured again | It is no quicker, and was not traced. |
| **40,000 a second** | | 7 ms | **14.3, 37 ms** | **They waited.** The hub computed 47%, and the others 20%. Of 10.8 ms, 5.6 went to the log, 3.9 to the way to the hub, and 1.1 to queues. | In the worst seconds the log and the way both grew by a third. |
| 100,000 a second | | the same | 23, 410 ms | The hub computed 77%, and sent 179 MB/s. The log took 8.4 ms. | The hub was nearly full, and a backlog formed. |
| flat out | 87,000 a second | 107,000, at 65 µs, less the 13% that the hub's host withheld | 32, 76 ms | **The hub was busy:** 71%. The log took 12.4 ms, and the hub's queue 6.8. | They queued at the hub. |
| 66 pipelines of 128 | 160,000 a second | 186,000: the hub's cores, at 43 µs | 54, 88 ms | **The hub was busy:** 86%. It sent 1,590 bytes a payment, not 2,050. Reads of runs took 0.7 ms, not 5.9. | They queued at the hub: 10.5 ms. |
| statement by statement | 443 a second | 640 | 45, 1,240 ms | They waited for the busiest row. | They were in its queue. |
| the hub loses power | 3.1 s, the longest wait | 0.7 s | pages open: 0.10 to 0.23 s after the suspicion, not 0.9 to 1.0. Rebuilt: 0.1 to 5.6 s | Nothing was settled for 0.79 s. | **Not traced:** the backlog took seconds to clear while pages were rebuilt. A verification was started by mistake some seconds after the cut, and may have added to it. |
| verifying | 80 s | 11 s | 80, 80, 80 s | not measured | The shares are now even. |

**What stands in the way.**

- **The hub's processor time.** It took 65 µs for a single call and 43 in pipelines, against 46 and 31 before. Older processors may explain all of that, or none. Only runs in turn can tell.
- **The log takes two to five round trips,** where one would do, and grows with the hub's load. It is the largest wait in every row of single calls.
- After a power cut everything is open in under a second, but payments then crawl for two more.
- Loading still takes twelve times the limit.

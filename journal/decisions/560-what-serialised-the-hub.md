# What serialised the hub

**Problem.** Fourteen workers settled no more in pipelines than ten, and a commit cost the hub 37 µs.

All figures are from 32 virtual cores that ran nothing else, on a host with other tenants: 8 instances, 24 disks on one device, 3 million accounts. Pipelines are 64 of depth 100.

## How it was found

0.4.0 with other settings, for 5 s each and without a check of the books. Only the first row ran twice.

| | thousands a second | hub µs |
|---|---|---|
| as it is: 16 threads | 280; 420 | 33; 29 |
| 8 threads | 375 | 20 |
| 26 threads | 353 | 42 |
| *even*, which has no busy row | 390 | 26 |
| jemalloc never purging | 399 | 31 |
| disks in memory; and never purging | 409; 453 | 31; 29 |

So something held at about 400,000 even without busy rows. Stacks of the hub's context switches, on a saturated machine, named three locks beside the latches: that of the busiest rows, that of the inner-node cache, and the log's.
With the first two mended, throwaway timers gave the wait for the log's: 0.2 µs a commit with 4 workers, 1.0 with 10, and 1.6 to 3.5 with 14, all of it under latches.

**The first lock was the measurement's own.** While `top` watches, as it does under `EXPLAIN=1`, nearly every chain is timed, and each of its calls took that lock. Earlier waits for `hub_queue` in pipelines were partly that.

## Chosen

| change | what is known of it alone |
|---|---|
| A timed chain counts the rows of one call in 31. | With the next two, the wait for the hub's queue under `top` fell from about 10 ms to 2.5 to 4. |
| A cached parent learns of a split in place, under its own lock. | Not timed alone. |
| Locks keep off the cache lines that every commit reads, and a commit is dated as it takes its timestamp. | Reasoned; not timed alone. |
| An append takes its position by one atomic addition, and copies into its thread's lane. The writer gathers those. | It removes the wait above. Not timed alone. |
| Beyond ten workers, the hub widens only while under 8% of the calls conflict. | Ten settled 432,000 and 448,000 at 23 µs, each with one other setting changed; fourteen 435,000 at 28. |
| A batch asks the filters before it searches its findings one by one. | Look-ups had taken 540 of a batch's 1,380 µs. |

69fc2c2f against b048403c, three times in turn, with the books verified. The latter had the switches of the next section compiled in, and off. Pipelines ran for 8 s, after five million single calls, so there were runs.
The processors waited for the host for **333**, 17 and 1 s with the old program, and 13, 29 and 1 with the new, so the first old round says little.

| thousands a second (p99 in ms) | before | after | target |
|---|---|---|---|
| pipelines | 251 (85); 326 (36); 358 (31) | 346 (37); 334 (42); 436 (27) | 500 (25) |
| their hub µs | 40; 36; 36 | 32; 31; 27 | |
| their ms in the hub's queue | 9.6; 6.9; 7.5 | 2.8; 2.1; 1.5 | |
| **their ms for the log** | 5.6; 7.3; 5.4 | **10.1; 13.6; 7.5** | |
| 400,000 offered at depth 1,000 | 233 (2,015); 331 (864); 360 (471) | 398 (131); 397 (205); 398 (60) | |
| single calls | 39 (171); 248 (23); 261 (22) | 261 (23); 237 (24); 269 (21) | 300 |
| 100 calls under one Sync, *banks* | 56; 57; 66 | 67; 64; 73 | 100 |
| `uuid.sql`, a million accounts | 207; **1.7**; 170 | 212; 216; 243 | |
| `serial.sql`, likewise | 18; 14; 22 | 33; 21; 25 | |

**No target is met, and single calls gained nothing.** Pipelines now wait for the device, which is written at 0.8 to 1.1 GB/s. In a ring's first lap, fillers double the log's five copies.
With the disks in memory that wait was 1.8 ms in one run, and 6.4 in another.

## What gained nothing

Each was switched on for 3 s of single calls in each round. The rate varies with flushes, so it is compared with the old program's in the same seconds of the two quieter rounds.

| new over old | |
|---|---|
| no switch | 0.94; 1.04 |
| all seats fill at once, as before a9a44b51 | 0.89; 0.96 |
| a worker offers its processor every 200 µs, between tasks | 0.93; 1.05 |
| the pool waits three times as long before it calls a thread | 0.97; 1.16 |
| the links send 10,000 batches a second, not 28,000 | 0.88; 1.10 |

So a9a44b51 is not what lengthened the wait for the log. The pool's patience may deserve another look, though in an earlier trial the full mix had a p99 of 170 ms with more of it, against 124. b9e70af0 was not timed.

**Wrong guess:** that jemalloc's purging, which splits huge pages and causes 10,000 to 20,000 faults a second, made the misses dear.

**Left.** With single calls the hub's threads wait for a processor half as long as they run, while five are idle. The full mix, whose bursts are 248,000 requests a second, fills the machine: its p99 was 124 ms at best.

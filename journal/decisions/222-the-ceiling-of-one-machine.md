# The ceiling of one machine

**Problem.** The aims were 35 µs of the hub for a transfer, 200,000 a second held for 60 s, and 120,000 for ten minutes. **All three are missed.**
The figures are from quiet 32-core machines: 8 instances, 3,000 connections, default caches, *customers* unless another case is named.

## What was tried

Closed loops of 2 to 4 s on one to three million accounts; books not checked.

| guess | trial | transfers/s | hub µs | verdict |
|---|---|---|---|---|
| Threads fight over cache lines, so fewer or partitioned workers would be far cheaper | 1, 4 and 7 workers, one run each | 31,000; 114,000; 178,000 | 48; 40; 44 | Wrong. One worker alone settles no more than each of four. |
| The hub lacks threads | 12 threads | 214,000; 215,000 | 51; 50 | Kept. |
| | 16 threads | 186,000; 208,000 | 59; 56 | Removed again (cacbc14). |
| Code and leaves are cold | 16 threads; a batch is decoded and its leaves prefetched before any of it runs (3c1b0d2) | 207,000; 209,000 | 57; 56 | No gain. Removed. |
| | the same in batches of 16 | 213,000; 207,000 | 56; 57 | No gain. |
| Misses of the TLB | 16 threads; the allocator keeps its huge pages whole | 205,000; 206,000 | 56; 56 | No gain. |

Prefetching a transaction's leaves step by step (8ca3743) and a smaller result of each step (cab705d) were not measured alone. All together, and with
[the new pool](220-waking-fewer-threads.md), they have only paid for what the runs added: in turn with bd4fd95, 227,000, 223,000 and 224,000 against
232,000, 231,000 and 231,000, at 49 against 48 µs.

The profile stays flat. Of the hub, 28% is its own clients and sockets, 14% interpreting, 14% validating and applying, and 14% finding and reading leaves. Atomic
instructions are 13% of all that, and no line has 1.5%. What is left is a second executor for procedures, without futures, which by that profile saves 7%.

**Several hubs would not help here.** At 200,000 a second the origins cost as much as the hub, and with the disks and the bench about 25 processors are busy before
any flush. Every thread then gets slower, probably because two share a core. The limit is the machine's.

## Held

cacbc14, one run each.

| | result | books |
|---|---|---|
| *even*, 160,000 for 60 s | p99 15 to 35 ms in each of the first 40 s, then fell 0.9 s behind | verified |
| *even*, 140,000 for 35 s (dabd98e) | p99 15.9 ms | not checked |
| *even*, 200,000 for 20 s (16 threads, a disturbed host) | settled 180,000 | not checked |
| *banks*, closed (16 threads) | 172,000, with half a wasted run for each | not checked |
| offered 600,000 for 15 s, after a closed loop of 214,000 | settled 188,000, which is 88%; the largest instance had 1,042 MiB | not checked |
| **120,000 for ten minutes, from empty** | **a knee.** The worst quarter-second of each 10 s had p99 22 to 66 ms in the first minute and 40 to 420 ms until the sixth. Then it fell up to 8.6 s behind, and had caught up at the end. | verified |

In those ten minutes a transfer cost the hub 65 µs and the cluster 182, against 53 and 126 in a first minute, and 0.058 I/Os against 0.032. So the cost grows with the
history. **That was not profiled.** Compaction, which had not begun in the first minute, and the probes of more filters are the suspects: on one machine an "idle" instance
takes its processors from the payments.

The spikes of the first minute, of 40 to 80 ms, were waits for the log, in the first 13 s. Later flushes and checkpoints made none. Their cause is not known.

The code of journal 170's losing trials is in a4b96df.

```sh
make scorecard FLAGS="--cases high-customers --hold 600s"
make scorecard FLAGS="--cases high-even --high-rate 160000"
```

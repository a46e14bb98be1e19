# 1101. Homes read their own runs

## The problem

Four homes kept half of their rate once their rows lay in runs, and 59% of their payments took a detour. Counters showed 0.3 to 0.5 reads of runs for each payment, although filters erred for only 0.003.

Origins look ahead in the runs to relieve a hub. That rests on their having time and memory to spare, and a home has neither:

- **An origin cannot see the home's leaves.** Once accounts have been flushed, it reads the runs for every account, also for the busy ones that are back in leaves. A tree is spared that only if fifteen look-ups in sixteen find a leaf.
- **Every origin needs the filters of all ledgers.** They took 15 to 24 MiB on each instance, and left 1 to 17 for blocks. So that memory did not grow with the instances.

## The options

| option | against |
|---|---|
| The home is its rows' proxy | A round trip more, and a message for each call. |
| Every home looks ahead, if there are several | One large ledger beside three small ones would lose its relief. |
| Each origin decides by what it sends | Its clients may all belong to one ledger. |
| **Chosen: the hub names the homes that have under 1.6 times the members' mean load** | One more message, from level 6 on. |

Such a home asks its leaves first, and reads what is left for up to 128 calls of a chain in one wave. With the usual 16, a long chain would wait for eight round trips. It is nobody's reader, and keeps its own rows' filters first.
If an origin and a home disagree for a moment, rows are looked for twice, or one at a time.

## Measured

Eight ledgers on four instances, in 32 pipelines of 50, all on 8 cores of a busy machine. Sizes were an eighth of the defaults, with 6 million past transfers. The builds had no link-time optimisation. Old and new ran in turn, each for 12 to 15 s after about 20.
The books were verified in the first new run. The new build also had [entry 1102](1102-freed-pages-stay-with-their-home.md), which saves no read.

| | before | after |
|---|---|---|
| thousands a second | 72, 55, 80 | **131, 121, 145** |
| reads of runs for each payment | 0.31, 0.51, 0.36 | 0.035, 0.062, 0.036 |
| instances' µs | 59, 73, 54 | 37, 40, 35 |
| data disks' µs | 29, 37, 27 | 11, 13, 10 |
| bytes between instances | 154, 203, 173 | 38, 39, 39 |

With 32 ledgers and 512 calls in flight for each instance, through flushes, on the same 8 cores (one run of 12 s each, books verified):

| for each payment | 4 instances | 16 |
|---|---|---|
| the busiest home's share | 27% | 7% |
| pages moved; reads of runs | 0.000; 0.006 | 0.006; 0.005 |
| bytes; packets between instances | 39; 0.04 | 67; 0.15 |
| bytes to data disks; to each vote disk | 1,480; 212 | 1,320; 284 |
| writes of logs | 0.018 | 0.031 |
| instances' µs | 31 | 63 |

So no count grows but those of small batches: each of the sixteen had a seventh of the rate. About a quarter of their time was heartbeats, in a profile of *tenants*. Only separate machines can show the rate.

**What stands in the way:** checkpoints write a page for every four payments, before and after, which is 2,000 of the 3,800 bytes that a home sends. The logs of all homes share one `redo_target`, and each has its own changed pages.
Transactions that are no chains, and chains that take their predictions along, are still looked ahead for by their origins.

# Where the time of many tenants goes

A ledger of a thousand tenants began at 75,000 to 90,000 payments a second, and fell to 50,000 within five seconds. That ledger is held back, so `scripts/tenants.py` has one of its own:
shared tables, tenants and wallets both drawn by Zipf's law, and 5% paying another tenant. It has three tables, so nothing here measures thousands of tables.

## On one machine

**The machine was shared with builds, and gave each run 3 to 7 of its 32 cores.** So rates of different runs say little. The shares of the time, and the tail, are what to compare.
Eight instances, single calls, flat out, 15 s. Times are a request's mean inside the cluster, in ms, in a typical second near the end. The books verified.

| | thousands a second | p50; p99 | pages from other homes | the log | queues | the way |
|---|---|---|---|---|---|---|
| 0.6.0, 3,000 connections: its first seconds, on the hub | 39 | 25; 79 | 0.3 | 12 | 10 | 7 |
| the same run, on eight homes | 12 to 16 | 57; 1,886 | **124** | 27 | 20 | 8 |
| eight homes, none crossing, 2,000 connections | 27 | 23; 65 | 0 | 13 | 5 | 7 |
| eight homes, 1,200 connections, as before | 11 | 50; 883 | **51** | 18 | 14 | 9 |
| the next run, with [1420](../decisions/1420-crossing-payments-run-at-their-busiest-leaf.md) alone | 16 | 52; 201 | **7** | 18 | 6 | 8 |
| the next, with [1421](../decisions/1421-spreading-must-pay-and-come-to-rest.md) alone: back at the hub after 7 s | 22 | 31; 78 | 0 | 17 | 8 | 7 |

All but the first two rows are one build without link-time optimisation, with switches for the trial.

**It is placement.** The fall came with the first moves, before any flush or checkpoint. The machines waited: three in five connections were waiting for a page, although only 0.3 pages moved for each payment.

**Why the last were last:** they needed one of a few busy leaves. The busiest has about 3% of all postings. A payment from another home takes it away for two writes of logs and six hops, which was 30 to 60 ms here.
So it can serve some 25 such payments a second, and at 5% crossing that many come at 17,000 a second. Beyond that, a closed loop's connections all end up in its queue.

**The limit** of one machine is its processors: 250,000 a second at the 128 µs that a payment costs all processes together. Spreading lowers that, since each link and each log has smaller batches.
It can gain there only if one hub cannot use its share of the cores.

## The question for separate machines

It was written before any was borrowed.

| question | why 32 cores cannot answer it | the least that can |
|---|---|---|
| With 1420 and 1421, do 16 instances settle 2.2 times as much as 4 for tenants with 3% crossing, with no wait over 2 s, and do the moves end? | Sixteen homes there share the cores that one would use. Three runs in a row settled 27,000, 46,000 and 24,000, by what else ran. | 16 instances of 4 cores, 10 hosts of disks and 4 of clients |

## On separate machines

They are virtual and 2 ms apart, with TLS: 16 instances, 8 hosts of two disks, 5 of votes and 5 of clients, of 4 cores each. That took 58 core-hours. `slow_instance_ms` was 0, as [before](sixteen-against-four.md).
Each run has a fresh cluster with 3.2 million accounts, and the bench's 64 tenants with 3% crossing, in 192 pipelines of 12 for each instance. It is flat out for 40 or 45 s, after 20 or 25. No run was long enough for much to be flushed.
Neither build has link-time optimisation or a recorded profile. The old one is 3fcbaf67. The new one is 6b2bd4c1, without the two later fixes named below. A p99 is that of the worst client machine.

| in their order | instances | thousands a second | p50; p99; longest, ms | moves | the books |
|---|---|---|---|---|---|
| a first trial of the new, with two machines that lost 23 and 30% of their time, and were then replaced | 16 | 232 | 112; 987; **24,510** | 34 | cut short |
| old, with only two of the five clients | 16 | 179 | 65; 356; 2,769 | 69 | verified |
| old | 4 | 103 | 76; 299; 1,114 | 10 | cut short |
| new | 16 | 260 | 114; 635; **17,039** | 30 | cut short |
| **new** | 16 | **265** | 113; 528; **2,605** | 29 | verified |
| **old** | 16 | **191** | 126; 1,090; 7,340 | 57 | verified |
| **new** | 4 | **105** | 78; 261; 803 | 7 | verified |
| new: 32 ledgers, from one client machine in 614 pipelines of 80 | 16 | 800 | 55; 168; 2,966 | 22 | verified |

The timetable cut three checks short, and I stopped one more run of four instances to lengthen it. The other checks knew one client machine's acknowledgements. Fifteen moves on 16 instances only deal the work out.

**Sixteen settle 2.5 times as much as four, where they had settled 1.9 times. The limit of 2 s is missed in every run on sixteen.**

| on 16 instances | old | new |
|---|---|---|
| the limit: four times the rate of four | 411 | 420 |
| a chain's ms: pages from other homes; queues; the way; the log | 54; 16; 7; 7 | 23; 20; 9; 8 |
| instances computed, with their network | 60 to 77% | 68 to 79% |
| hosts of votes; of data | 48 to 61%; 7 to 16% | 50 to 62%; 9 to 14% |

### What stands in the way

- **A few payments still starve for pages.** In the run with 17 s, no request had been under way for over 2 s until a home gave half of its ranges to a slower one. From then on a few waited 4 to 8 s for pages, and got 57P03.
  By reading, a claim lets go of its pages when one is 40 ms late, and then needs them all again. That was not traced further. `known_issue_no_payment_starves_for_leaves_that_move_slowly` shows such waits on slow links.
- **Moves did not end.** The bench's largest tenant changes every 15 s at this rate, and a home with 1.75 times the mean gives work away within 2 s. With ledgers of steady sizes the last moves were 4, 8 and 17 s apart.
- **A home with little work passes for fought over,** since the pages of crossing payments still pass through it. That happened once or twice in each new run of tenants on 16, and sends its ranges to the hub. Keeping such a home from new work was written, and dropped: only the first was starved.
- A machine whose network is starved has no long queue, and so is not seen to lag. The default tuning evicts those.

### What the runs found in the new code

- When a run ended, its last requests waited for pages at a low rate, and the hub gathered all work. Homes now count as slower only while about as many requests are under way.
- In the simulator, a leaf that kept moving was counted at each home apart, and so never seemed busy. The counts are now added.

## Not measured

The ledger that is held back, PostgreSQL beside it, and any run on an idle machine. So **100,000 a second on one machine is not shown.**

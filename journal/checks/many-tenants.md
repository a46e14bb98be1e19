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

# What the first fixes of 0.6.0 cost

c9bf88b7 (0.5.0) and 0e1435e9 in turn, three times each, on a 32-core machine that ran nothing else. Both were release builds without the recorded profile, with 16 codegen units.
Each run had a new cluster of 3 instances and 6 disks, and `conclave bench --case customers --accounts 200000` in a closed loop, after a second of warming up. The books verified after each.

| transfers a second | 0.5.0 | 0e1435e9 |
|---|---|---|
| sent whole, 1,000 connections, 8 s | 153,633; 158,205; 155,906 | 162,230; 158,542; 165,184 |
| 64 pipelines of 64, 6 s | 216,131; 353,489; 321,860 | 392,896; 314,212; 386,389 |
| statement by statement, 200 connections, 6 s | 1,552; 1,445; 1,408 | 1,518; 1,630; 1,482 |
| statement by statement, one connection, 3 s | 314; 230; 226 | 250; 291; 279 |

No cost shows. The first row is 4% higher, which no change was meant to give; the others' ranges overlap. Pipelines stalled for up to 975 ms on 0.5.0, and 502 ms after it.

0e1435e9 has the state machine for retries, the clocks, the feed's order and the statement log. It lacks the policy of flushes, the stages of a failover, the cursors' fixes and the statistics of statements.

The same for 68d246be, which has all of those. The last three rows are new: the last two are ledgers of `workload/ledgers/tuning`, with rising keys, through 16 pipelines of 64, for 4 s.

| transfers a second | 0.5.0 | 68d246be |
|---|---|---|
| sent whole | 145,183; 139,983; 149,379 | 138,692; 139,649; 140,145 |
| 64 pipelines of 64 | 315,959; 307,574; 334,997 | 258,136; 156,667; 317,376 |
| statement by statement, 200 connections | 1,511; 1,357; 1,237 | 1,351; 1,325; 1,359 |
| statement by statement, one connection | 227; 177; 159 | 244; 238; 170 |
| five statements in one message, 200 connections | 48,694; 41,939; 40,461 | 43,254; 43,963; 42,840 |
| *tariffs* | 118,592; 119,680; 110,224 | 120,320; 137,216; 120,448 |
| *audited*, which notes its user | 314; 368; 273 | 366; 314; 326 |

Whole payments are 4% slower by the medians. Two runs of pipelines stalled, for 987 and 1,294 ms, where 0.5.0's longest wait was 108 ms. In the first table it was 0.5.0 that stalled for 975 ms.
Neither stall has been traced, and the changes were not timed one by one.

So the first two rows were taken again, five times each, on a quieter host. Neither loss repeats, and both commits stall in two runs of pipelines: 0.5.0 for 352 and 565 ms, and 68d246be for 334 and 500.

| transfers a second | 0.5.0 | 68d246be |
|---|---|---|
| sent whole | 166,710; 173,922; 171,610; 167,206; 169,052 | 169,166; 173,529; 171,994; 168,998; 168,323 |
| 64 pipelines of 64 | 386,923; 430,219; 413,666; 385,450; 324,244 | 457,091; 380,323; 392,058; 350,239; 419,909 |

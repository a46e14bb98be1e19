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

# Sessions, checked against PostgreSQL and under faults

All ran on three instances and three disks, each a process, with no kind of statement left out.

| check | seeds | time | differences |
|---|---|---|---|
| One client's random requests, disturbed so that they run again, against PostgreSQL 15 | about 3,100 from 710000 | 15 min | none |
| Three interleaved transactions, which must fit a serial order | over 2,600 from 710000 | 15 min | none |
| The first again, after the last fix below | about 3,400 from 820000 | 15 min | none |
| The second again | over 2,600 from 820000 | 15 min | none |

These compare no values of sequences, so 14 clients were set to draw, reserve blocks, migrate sequences and identity
columns, take jobs by `FOR UPDATE`, cursors, advisory locks and `LOCK`, and fetch portals in pieces, while an instance was killed or
paused every ten seconds or so. Every value that was shown had to be new, also in transactions that failed.

- Before [the fix for a pending `setval`](../bugs/lost-setval-gives-values-twice.md), values were given twice within seconds.
- After it, once in 4 minutes: [another bug](../bugs/setval-goes-back-under-a-lock.md).
- After that, never in 12 minutes: 4.9 million values, 17,000 jobs, 2,700 portals, 42 kills and 48 pauses.

The simulator now has much the same workload (`instance/tests/simulation/tickets.rs`), with three planted bugs that it catches.

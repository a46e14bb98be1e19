# 1211. Filters are loaded with as many reads as the readers have

**Problem.** After a start of all instances on [a terabyte](../checks/a-terabyte.md), payments had not recovered in six minutes. Each instance read 600 MB a second, and a read took 100 ms.

**The first guess was wrong:** that the filters' 8 GB were in the payments' way, and should be paced. At 600 MB a second they would have been there in 13 s.
Loading had 32 reads under way at most, about 1 MB. At 100 ms each that is 320 reads a second, and a terabyte has 250,000 segments, of one to three reads each: a quarter of an hour or more.
By that arithmetic nearly all of the traffic was look-ups, which read an index and a block of every layer for as long as they lack the filters. So they filled the link, and starved the one thing that would end that.

| option | why, or why not |
|---|---|
| Pace the loading, or put it behind the readers | It is already too far behind them. |
| The hub and its warm spare first | They have the least memory for filters. Each origin needs its own, for its clients' keys. |
| Another order | The parts that save most reads for each byte are already first, and nothing is loaded twice. |
| A wider window always | Merges bring new filters all the time, and a hub's acknowledgements would wait behind 30 MB. |
| Refuse clients until the filters are there | A minute without any payment, where most ledgers need none. |
| One read for a segment's index, ends and planes | Up to three times fewer reads, but indexes are wanted later than the rest. Not tried. |
| **As many reads as readers have had under way since the last decision, from 32 to 1,024** | Chosen. It adds at most as much to a queue as is in it. A warm instance has some tens under way, and loads as before. |

**Measured** in the simulator (`filters_are_soon_loaded_beside_readers_that_fill_the_link`): one instance, round trips of 2 to 3 ms, four layers, and readers of absent keys that fill its link. It is the time until memory rules out 95% of such keys.

| | before | after |
|---|---|---|
| 48 disks, 400 runs, 500 readers, 100 MiB a second | 4.0 s, and 95,000 reads | 1.3 s, and 31,000 |
| the test: 32 disks, 96 runs, 250 readers, 50 MiB a second | 3.4 s, and 43,000 | 1.2 s, and 15,000 |

The simulator's links serve each connection in turn, which favours the narrow window. One queue for all, as in the machines' tunnel, should show more. **It has not run at a terabyte,** so the known issue stays.
By arithmetic, 1,024 reads at 150 ms take one to two minutes there.

**Also read twice.** A member waits 30 ms for its proxy, and then reads for itself until the next tick names that proxy again. While reads take 100 ms, about a third of such look-ups are made by both. That was found by reading, and left: see [1212](1212-what-reports-and-clients-cost-the-hub.md).

# 1210. Short moves share a pipeline

**Problem.** On [124 disks](../checks/a-terabyte.md) a dead disk's data was copied at 12 MiB a second, and `status` promised 1 GiB. Each file had a few MiB there, and [one lost disk had one move at a time](951-a-lost-host-is-repaired-at-once.md).
A move takes four records, two stamps and five rounds to all members, however little it copies: some 35 round trips.

| option | why, or why not |
|---|---|
| One record, and one stamp, for the moves of many files | A new stored form. |
| Several watches for one disk, and moves that copy side by side | Members would have to tell a dead control node's watches from live ones. The copying would also come in bursts. |
| A fixed number of moves at once | Sixteen long moves each take sixteen times as long, and any change of members undoes them all. At a low rate a vote's move would wait for all their rests. |
| **Up to 16 moves take turns to copy, while they would all be copied within a second** | Chosen. Only their records, stamps and vouching overlap. A disk still has one watch and one rate, and long or slow moves go one by one, as before. |

Each lost disk has such a pipeline. Until an upgrade is finalized there is one move at a time, since the older catalog lists one vacated file.
A new control node ends all the moves that it finds at once. Without the turns, watches replace each other, and the copying never ends.

**Only repairs.** The first version gave any rebalancing a pipeline. That failed `a_move_frees_no_copy_that_a_resync_is_asking_about`, which zeroes a file's old copies at the next end of a move.
The log showed that another file's move had ended first, so the test had zeroed live copies. The test was left as it is, and pipelines were narrowed to the repair of a disk that is offline. Other data is in no hurry, and still moves one file at a time.
So that test does not cover moves in a pipeline. What it guards, the resync's hold on a file's map, is for each file by itself.

**Measured** in the simulator (`storage/tests/simulated/pipelines.rs`): 300 files of one extent, round trips of 2 to 3 ms, three seeds. Forty extents a second are the usual 160 MiB.

| | before | after |
|---|---|---|
| extents a second, of 40 that were asked for | 11.0, 11.0, 11.0 | 37.6, 38.0, 38.1 |
| the time left by `status`, and the true one, with round trips of 12 ms and no limit to speak of | 0.03 s; 94 s | 17.5 to 18.3 s; 17.8 to 18.3 s |
| another file is created beside moves without a limit | 31 to 33 ms | 39 to 41 ms |

Three of a move's records are written under `changing`. With all sixteen in that queue the creation took 45 to 52 ms, so moves now queue before it, as members' changes do.

**The estimate.** `status` gives the rate of the last agenda, which lasts five seconds or one long move, if that is below the limit. Until the first has ended it still gives the limit.

**What is left.** The extents were of 16 KiB and the links unlimited, so this shows the round trips alone. It has not run on separate machines, where a move took 0.6 s: sixteen of those, with 7 MiB each, would make 190 MiB a second.
A pipeline copies one window at a time, which takes five round trips and its bytes' time on the link. So expect about 100 MiB a second there. It also drains at the end of each agenda, which is when a disk that has been resynced can be sure to find no move switching, and come online.

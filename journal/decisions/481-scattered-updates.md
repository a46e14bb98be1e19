# Flushing scattered updates

**Problem.** With a billion accounts in leaves, a checkpoint wrote a page for each update: 3.6 disk operations and 19 KB a transfer, in proportion.

| signal (reasoned) | verdict |
|---|---|
| Pages written for each update, over any stretch | After a load every leaf is clean, so ten million accounts would look scattered. |
| The same over two checkpoints | Pauses cause checkpoints too, so short bursts would. |
| Writes that find their leaf clean while the log grows by its target, counting each leaf at most twice | Chosen. By arithmetic ten million accounts come to a seventieth at the default target, and a third is needed. |

A tree with runs is flushed again at an eighth, since its promoted rows and new entries scatter too. Under 500 pages a second nothing is done.

Ten million accounts, caches of 2 GiB, a target of 10 MiB, 8,000 a second, on a busy machine. Each column is 15 s.

| for each transfer | | | | | | | |
|---|---|---|---|---|---|---|---|
| pages written | 2.18 | 1.19 | 0.59 | 0.56 | 0.54 | 0.39 | 0.41 |
| reads of runs | 0.30 | 1.08 | 0.96 | 1.03 | 0.43 | 0.25 | 0.15 |
| disk writes, with redo | 1.54 | 0.56 | 0.58 | 0.52 | 0.56 | 0.44 | 0.49 |

That ends at 0.49 operations beside the redo, and 9 KB. The aims were 1 and 5 KB. **The first minute is above 1,** while the table is flushed and each instance reads its blocks.
In a run at a load of 100, a transfer still wrote 1.1 pages after 90 s, for 0.79 operations.

**A wrong guess.** I read 32 checkpoints in 15 s, and blamed the log's padding for six times too many. The count was a sum over four instances. Going by the room on the disks is still the right measure.

**Left.** Only a tree's home counts its writes. A tree that another member writes alone is not noticed.

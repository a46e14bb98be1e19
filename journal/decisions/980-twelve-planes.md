# Twelve planes, where memory is spare

## The problem

A payment with a random key asks the filter of each layer. With eight planes, one or two payments in a hundred then read a block for nothing. That is the payment at the 99th percentile.
A chain waits for the slowest read of any of its calls, so [on separate machines](../checks/where-the-time-goes.md) those reads were 5.9 of a pipelined payment's 25 ms.

## What was measured

*Banks* and *customers* with all sizes at an eighth, 12.5 million past transfers in 3 or 4 layers, 25,000 to 30,000 a second, and disks in memory. The servers and the bench had 8 cores of a busy machine.
*Cost* is the servers' processor time over the bench's own, which takes out most of the machine's drift. It still varies by a tenth with the merges that happen to fall due. The books were not checked.

| | needless reads for 1,000 payments, each run | cost |
|---|---|---|
| eight planes, ample memory | 8.2; 8.4; 8.1 | 7.9; 6.4; 7.9 |
| **twelve planes** | **0.6; 0.5; 0.6** | 8.1; 7.9; 7.5 |

So there are a fourteenth as many, and no change of cost shows. A run grows by 4.5 bits a row, or about 1.5%. The gain for pipelines on a network is inferred, not measured.

## When the filters do not fit

A member keeps the filters of its own range of keys before those of others' ranges, which count for 1/1024. The guess was that this is too harsh: a false positive in another's range costs a message, which is nearly as dear as a read.

| memory for eight planes | others' ranges count for | needless reads for 1,000 | cost against ample memory |
|---|---|---|---|
| each of 4 members has 65% | 1/1024, as before | 24 | 1.25 |
| | 1/16, with twelve planes | 24 | 1.15, with half the merges |
| each of 6 has 80% | 1/1024 | 36 | 1.12 |
| | 1, with twelve planes | 46 | 1.32, with four times the merges |
| all 4 together have 65% | 1/1024 | 634 | 1.83 |
| | 1/16, with twelve planes | 670 | 1.87 |

**The guess was wrong, or the gain is within the noise.** The weight stays. The four further planes count as little as another's keys, get at most half of the memory, and never make a member ask a proxy.
So wherever memory is short, all is as it was.

**What stands in the way.** When one member cannot hold even three planes of all keys, nearly every payment costs a message to the reader of its range: two sends, two wake-ups and about 25 µs.
The reads on top are partly this small rig's, whose few large runs lie across the borders of ranges, so that two readers keep each.

## Not built: stopping at the newest layer

The search for an account's last entry was 3.5% of the instances' time here, at three layers, and grows by about 1 µs a layer. To stop at the newest layer that has the account, a run must be known to be *rising*: no older run has a later key of any of its groups.

- To prove that at the flush, the hub would read the ends of all layers, which is more than the flush writes.
- To prove it in each origin's memory costs what it saves.
- To note disorder in the leaves as it arises puts a new stored mark into every commit, split and trim, where a mistake admits a duplicate key.

The work is done by origins, which are a quarter busy when the hub is full. So it limits nothing on separate machines, and 3 µs of 97 on one.

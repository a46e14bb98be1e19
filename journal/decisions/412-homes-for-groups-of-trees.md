# Homes for groups of trees

One instance ran every commit on hot trees, even for eight unrelated ledgers, so more instances settled no more.

**The hub stays, and draws a map of exceptions.** With one ledger the map is empty, and all is as before. A home is an ordinary holder of page locks, so
recovery, backups and the forwarder needed no new argument. Every member now announces its log's cuts, since any may become a home and then die.

**Groups come from commits, not from predictions.** An origin's prediction lacks indexes on computed values, serial keys, sequences, and all but one statement of an
interactive transaction. Those trees would have stayed at the hub, which would have flushed them and kept their locks. One commit in 31 is already sampled, and its
lock notes name its sequences and advisory locks. Commits dry up in a collapse, so that is found by pages instead: in a move they go one way, and in a fight both.

**It splits at 2,000 a second, long before a hub is full.** Splitting costs processor time, as there are more logs and smaller batches. But a ledger is only shielded
from another's overload or failure if they were apart beforehand, and a move is cheapest while there is room.

## Measured

Single runs on a quiet machine of 32 cores, with `scripts/homes.py`: two cores an instance, 24 disks, 2 million accounts, no link-time optimisation.

| | |
|---|---|
| eight ledgers, 3,000 connections flat out, on 2 instances; on 8 | 60,077; 178,762 a second, or 2.98 times |
| each second of that sudden start on 8, in thousands | 46, 44, 44 on the hub alone; then 55, 64, 95, 132, 182 |
| the map settles | in 3 s; in 7 s, with seven moves and no more |
| a home is paused, at 5,000 a second for each ledger: p99.9 of the seven others | 28 to 49 ms |
| the longest wait of its own | 0.94 s |

For one ledger, sampling footprints, looking at the map and counting pipelines take about 110 instructions a transfer. That is a count, not a timed comparison.

## What failed

- **The system's own transactions tied all ledgers.** Raising a sequence's ceiling reads the tree of masterships, which each move writes. In the simulator the map never settled.
  They are no longer sampled.
- **Sequences stayed at the hub** below 200 draws a second, so pausing the hub held up another home for 0.6 s. One that only its home uses now follows from 32 a second.
- **A group was moved 30 ms after an eviction,** away from the standby that was about to recover it. Moves now wait for 2 s of calm.
- **Pipelines that mix ledgers collapse on several homes,** since a chain ends where the home changes. Six connections settled about 1,000 a second that way, and
  12,000 to 30,000 on one home. I had not foreseen this. A pipeline of six calls or more now ties its ledgers, and they are gathered within 2 s. So pipelines scale only
  if each keeps to one ledger. To let them overlap at several homes would give up their order.
- **Interactive payments in a closed loop were slower with homes:** 656 and 636 a second against 954 and 857, from a sudden start on three instances that had about one core
  in all. Hardly any pages moved. On one hub its own clients made over half of the requests, without a hop; with homes every client needs hops. It was not measured on a quiet machine.

## Not built

Ranges of keys. The map is asked about rows, and the planner deals in groups, so those need only footprints that name ranges, and flushes by range.
An heir that follows the log before a move was not needed: no second of the moves above was slower than one hub.

# Seats take turns with their fillers

**Problem.** On a young ledger a payment waited 5 ms for the log, on a device that takes the log's five writes in 0.5.

A new ring is a hole in a sparse file. All five seats filled their next megabyte at the same moment, so the quorum of four could hide none of those stalls.

A small program wrote 40 KiB durably to five files each millisecond, and timed the fourth answer. Beside that it filled each at the same rate. Two runs of a second each, on a saturated machine:

| fillers | p50, ms | p90, ms |
|---|---|---|
| none | 0.48; 0.42 | 2.8; 1.5 |
| a megabyte into holes, all together | 0.51; 0.51 | 4.5; 4.0 |
| the same after `fallocate` | 0.49; 0.47 | 4.3; 3.8 |
| the same over written blocks | 0.44; 0.46 | 2.6; 2.7 |
| **into holes, in turn** | 0.57; 0.55 | 1.9; 1.7 |
| that, in pieces of 128 KiB | 0.76; 0.57 | 2.2; 1.3 |

**Chosen:** in turn. A seat that has used half of its lead goes ahead anyway, so a stuck one holds up no other.

It gave a test's seed another history, which showed [an older fault](../bugs/a-log-overran-its-share-of-writes.md).

# Identifiers rise within one history

**The problem.** [Bands](650-numbers-of-two-histories.md) and [ages](731-copies-below-the-line.md) were to make `txid_current()` rise across any restore, whatever the clocks said. They took 356 lines, two background tasks and a step of each switchover, and two cases were proved beyond any rule.
PostgreSQL gives identifiers again after every restore to a time. So the promise is now that they rise within one history, and across a restore with right clocks.

Each reserve begins at the stored limit, or at a number that rises by 2³⁰ a second, whichever is greater. The first keeps the order within a history, and the second across a restore.

| for databases of 0.5.0 | against |
|---|---|
| The same number by the clock as its copies had | A copy could be three days ahead of that, and a restore of it would repeat identifiers with right clocks. |
| A margin at each new timeline | It puts a switchover ahead of the clock, which is what the deleted code was for. |
| A higher number only from level 6 on | A restore of an older backup begins at level 5, and so below. |
| **Chosen: 48 days higher, at once** | If the upgrade is rolled back, and 0.5.0 then restores a backup from before it, that begins below what the new release gave. |

The row keeps its format, and 0.5.0 counts on from its limit.

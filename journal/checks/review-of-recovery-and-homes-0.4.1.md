# Review of recovery and homes in 0.4.1

An independent review. It found no loss and no wrong answer. **Only what is marked as run was run.** All else was read.

## Found

| | outcome |
|---|---|
| [Spared runs could stop a tree's flushes.](../bugs/spared-runs-stopped-flushes.md) | Mended. Its test was run with and without the fix. |
| A control node of 0.4.0 notes no births, so with a site away the newer members spare every run. A newer one refuses the merges of 0.4.0's members. | A known issue, without a test. |
| Newcomers wait for a long recovery for 10 s at most. One that takes longer is begun again then, which wastes more than an early join would. | Left. |
| A standby that was ready ceases to be once it drops entries, until it has every such page. | Left. It is the price of catching up. |
| One read of a log that hangs is not sent elsewhere while its seat answers others. | Left. |
| While no pair is whole, each member looks at every run and lays the trees out anew in each tick. | Left. It was not measured with many runs. |

## Read, and found sound

- **Standbys.** A page stops being thinned only when its copy has reached the latest entry, or is forgotten behind a cut. Thinning and an offer exclude each other. The mark goes with a legacy, and each offer checks it.
- **Evictions and joins.** Every hold and leeway ends by a timer. Being pivotal changes when a member is evicted, and not how it is fenced.
- **Spared runs.** Moves still pass `admits`, and carry no tombstone to the bottom. A birth's zero stamp makes no extent foreign, in 0.4.0 either, since no disk is behind since epoch 0.
- **Homes.** A claim's guess is checked against the leaf's fences, and there are eight at most. A chain's abandoned claim gives up its interests. Batches of spares are no larger than they could already be. A move settles within 120 intervals.
- **The stream's first cause, and the pace of merges.** The added question changes only which error is told.

## Migrations (run)

A migration that keeps losing now becomes a draft before it would hold its tables, and drafts have known ways to get 40001. So eight small, slow ones ran beside a writer of their rows, on one instance: of a view, a routine, a temporary table and a serial column.
All succeeded, in 0.8 to 7.3 s against 0.8 to 8.1 s in 0.4.0, and no update was lost.

## The 23 accounts with gaps (run, on 0.4.0)

The [first check](large-data-and-the-stream.md#retention) was indeed wrong. Two runs of `scripts/retire.py` had three instances, six disks and three kills each, and 799,641 and 640,524 payments. The books of both were right.
In the second, with 500 accounts, 57,407 kept entries were dated before their predecessors, by up to 84 ms. A horizon was put between such a pair. **Before it rose, a plain `WHERE` showed gaps in 146 accounts.
Afterwards the tables had the same counts, sums and 146 accounts,** until merges had freed a quarter of the runs.

The original 23 cannot be examined. But that run's entries were twice its transfers and summed to zero, so a loss would have had to take whole payments from two tables.

**The replacement was not as strict.** It saw nothing within 5 s of the horizon, where a fault of retention would be, and one account's surplus could hide another's loss.
The script again judges each account. It also raises the horizon once more, and demands the counts and sums that the condition gave beforehand. That caught one entry which was deleted next to the horizon.
The second run, of 20 MiB, missed the limit on space with 1.17 times the kept rows. The first met all limits.

## Changed fault tests

- **`standbys.rs`** is as strict. The inquest still watches during the added wait and rejects any break without a cause. The wait is bounded, and after a break each relay must now name the gap.
- **`sites.rs`** is stricter in both places. That merges go on without a site is now shown by `second_copies.rs`.

# An independent review of spills, repair, checks and loads

Of decisions 950 to 954 and 980, at 9b5dd508. Real processes on one busy machine, with disks in memory and at most 0.5 GB of data. Payments ran beside the faults, but for the loads and the planted damage.
The books were then checked against what the clients had been told. **No loss, wrong answer, crash or false alarm was found.**

| what was promised | what was tried | result |
|---|---|---|
| A snapshot stays exact | Six readers of different ages repeated scans, backward scans and lookups, with 1 MiB for before-images. The hub was drained five times and killed twice; also with `always_spread`. | 1,368 answers were the first, and balanced, on snapshots up to 75 s old. Only kills gave 40001. A reader that left its snapshot was caught. |
| `check` finds damage | A run's first block, filter, directory, and all its 3,557 blocks, on one copy; four blocks on both; a misplaced block; zeros. | Each was reported, with the right count. `--repair` made the copies equal. |
| A bookmark hides nothing | Four checks were interrupted in a table with a lost block. Empty, broken and foreign bookmarks. | Each resumed check reported what a whole one does. The others were refused. |
| It outlives failures, with no false alarm | About 160 checks through 45 kills, drains, pauses and lost disks, and 9 cuts. Half had changes of indexed rows and of the schema beside them. | All ended, and were sound. |
| A listed copy is whole | A host of two disks was lost. Members, the control node and a third disk failed during the repair. Then a second host went. | The books, a plain file and `check` held. |
| The last sound copy is kept | Junk or zeros in four of the 68 extents that had lost their mirror, and six kills. | Just those four stayed, and the host's return healed them. |
| No old bytes show | Loads on 6 TiB of sparse disks, in a dropped table's space, beside a scrub, `check --repair` and a resync. | The open file of 1 GiB had them in 150 copies of extents. No listed run, backup or new file had any. |
| Each slice lands once | Eight loads through 30 faults, which sent 12 slices again. | All verified. Each of 14 planted errors failed the verification. |
| A standby has its stream | `create` was killed ten times, for four standbys, three of them beside large work. | `compare` found no difference. |
| Level 5 stays readable | Loads, payments, snapshots, a repair and a backup with both programs mixed, and then back to the older alone, once in the middle of a repair. After finalizing, runs of both kinds in a check, a scrub, a backup and a standby. | All held, and duplicates were refused. |
| Older releases' disks | The 52 tests of `upgrades`. | They pass. |

## Found

- `check --resume` refused a bookmark of other disks, and also advised running it again. That is fixed, with the command's first test of `--resume`.
- A lost disk's share of a load's files moves only once the load has ended (10 s later), and `status` meanwhile says that the disk may have a last sound copy. The rule is older than these changes, but such a file may now have 1 GiB. The manual now says so.

## Not tried

The older program was that from before these changes, at level 5, and not the release itself. Wrong indexes, orphans and ages were left to the simulated tests.
No table had over 1,024 parts. That spills were merged follows from the sizes, since no metric counts it.

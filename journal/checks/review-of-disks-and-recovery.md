# Review of disks, votes, logs and recovery for 0.3.0

An independent review of the changes to `disk`, `cluster`, `storage`, `redo`, `pages`, `mesh` and `upgrade`.

## Found

| fault | how | record |
|---|---|---|
| Writes of pages took no receipt | read, then shown by a test | [bug](../bugs/pages-were-written-without-a-receipt.md) |
| A vote that moved lost a commit, or a sheet of marks | seeds 7 and 40 of `scenario_without_mirror` | [bug](../bugs/a-seat-took-the-last-copy-along.md) |
| Timers gave up last copies, and undid an order | read | [bug](../bugs/timers-gave-up-last-copies.md) |
| A device that only claims sectors of 4 KiB could tear both mirrors | read | [400](../decisions/400-doublewrite-in-the-disk-server.md) |
| Past images, 32 MiB, were in no account of memory | read | |
| **Open:** on three vote disks, one away and one that drops writes of the metadata need the operator | seed 75 of that scenario | a known issue. The code is that of 0.2.0. The metadata needs what a log's *reach* does |

## The changed fault tests

`scenario_without_mirror` had been narrowed after a seed failed. The old test was wrong: on 0.2.0 it fails 10 of the first 45 seeds, by demanding that two faults among three vote disks need no operator.
But the narrowing also spared the logs from dropped writes, which are within the budget, and so hid the lost commit above. The damage is whole again. On five vote disks the demands are the old ones.
On three, and only beyond the budget, it allows a stop at a log's end, and marks in doubt. Once those are trusted, every page with a good copy must be served.

The other replacements are as strict as before: those for tears, for fillers, and for a lone disk's restart. `disks_are_given_up_only_by_name_and_for_one_epoch` now keeps its votes still, since it needs one disk to vote twice.

## Run

- `conclave upgrade` with the released programs: from 0.2.0 after a kill of everything, and from 20d960c after `down`. The books, a table's digest and `check` were right, and each program refused the other's disks.
- The audit's `lose-disks-in-turn`, with two clients for each instance and `--lenient`: every promise held. It needs a program built with `planted-bugs`.
- Seeds 9100 to 9129 of `reading`, `standbys` and `budget` in `pages`, and 9100 to 9111 of `mending` in `storage`. All passed.

## Only read

- Past images, reading ahead and standby copies, against cuts, moves, second deaths and marks in doubt. No fault was found. Several busy homes were not tried.
- The doublewrite slots after device errors, room and packing on real threads, mending beside packing, the pacing of links, and the new sizes.
- The cheaper heartbeats of large clusters were not read.

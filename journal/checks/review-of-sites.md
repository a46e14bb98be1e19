# An independent review of sites, minorities and shared resyncs

**Found and mended:** [a stale block after a resync](../bugs/a-write-straddles-an-epoch.md), and [five faults of `sites open`](../bugs/an-opened-minority-believed-too-much.md).
Four of their tests were seen to fail first. That of the slot was not, and the standby's timeline has none.

## Changed fault tests

| test | verdict |
|---|---|
| `scenario_without_mirror` had been let off after a lost filler | The old test was wrong. Of three seats, one away, one with zeros and one that denies is also what a rotten and dropped commit leaves, and `lies.rs` demands a stop for that. But the loosened one took zeros on any seat as an excuse, also for the metadata, and then checked no page. Now the stop must outlast a restart and end once the lost fillers alone are put back, and all checks follow. Faults and seeds are the same. No seed takes that path at present, so a directed test does. |
| `a_writer_that_dies_as_a_seat_moves_needs_no_operator` | Same fault and outcome. It no longer sees the old disk removed, and no directed test does after a writer's death. |
| `drains::count` | As strict: a query of a restarted instance counts as unknown. |
| `a_disk_that_is_lost_with_a_member_…` | Changed by this review. It no longer forbids a full comparison, since that mechanism is deleted. |

Of 330 seeds of the first on three votes, three stop loudly. Two are the known issue of the metadata's fillers. The third, a death just as a vote moves beside a disk that is away, is now a known issue too.
With zeros in place of lost writes, seed 2 showed a panic: a member that outlived the control node met metadata whose end was in doubt. It now leaves, and is refused like any newcomer. The test is unchanged.

## The stuttering disk host

One run had a p99 of 67 ms, where 50 are allowed. These are the worst p99 of further runs, in ms, on 32 cores at a load of 60 to 77:

| build | stuttering | no fault at all |
|---|---|---|
| optimised | 29, 229, 52 | 22; and 119 in one calm phase |
| debug | 36, 41 | 82, 29 |

So this machine misses the bound by itself. In twelve more phases a host stood still for 0.4 s in every 0.55 s. The longest stall was 108 ms, for the log's flush, and the next 49. So no payment waited out a pause.
The 229 was not traced, and is what a single wait of 0.3 s would give. It needs a quiet machine.

## Only read

- Errands: calls are never repeated, maps are fetched anew, and a change of members has the window copied again.
- `mended_votes` cannot oscillate: each move of an online seat lowers the zones' excess, or else the crowding, or else the number of seats with data.
- With three sites with data, every commit waits for all three.
- Opening while a vote moves: a new seat has changed, so it denies nothing until the writer has named it.
- After an opening, a standby refuses the new timeline, and an archive that is ahead breaks on its hashes.
- Compactions without a site give up that site's copy of old rows. A bad sector before its return then loses rows, with an error. The guarantees now say so.
- A former seat's rings supply blocks, but no directory or cut mark. That can stop recovery, and cannot mislead it.

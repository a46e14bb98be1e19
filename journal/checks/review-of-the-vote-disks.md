# A review of the quorum of vote disks

An independent review read `redo` but for its frames and pacing; storage's registers, metadata log, resyncs, seat moves and allocation; the witness; and the cluster's seats and verdicts on disks.

## Found, each with a test that failed first

| fault | harm |
|---|---|
| [A bad sector heals into a second witness](../bugs/a-bad-sector-heals-into-a-second-witness.md) | An old mark is believed. |
| [A disk leaves during a compaction](../bugs/a-disk-leaves-during-a-compaction.md) | Old rows keep one copy. |
| [Seats move unasked, or unzeroed](../bugs/seats-move-unasked-or-unzeroed.md) | A log loses a copy, or gains a false denial. |
| [A forgotten flag gives up marks](../bugs/a-forgotten-flag-gives-up-marks.md) | XX001. |
| [A crash as a seat moves](../bugs/a-crash-as-a-seat-moves-needs-the-operator.md) | The operator is needed without a fault. |
| [One writer puts a sound vote disk out](../bugs/one-writer-puts-a-sound-vote-disk-out.md) | A copy fewer. |

## Run, and sound

The writer dies as three seats become five, and as any one seat moves on three, four or five hosts.

## Only read, and no hole found

- A seat that stays online through a restart, a moment old. It is the one liar, and nothing is believed on its word.
- A cold start without two groups. `may_hide_an_epoch` still guards the epochs, and the other seats have every mark.
- A seat's reach. It is written before any block beyond it is sent, and falls only to beyond what is durable.
- Mending beside the writer, laps of the ring, and a sealer that dies between its steps.
- Standbys, backups and the search for outcomes. A block that they cannot find is an error or a stated hole, never an end.
- Believing the last group once another is seen to have gone back. Rot cannot feign that, since both copies of a superblock are written.

## Changed fault tests

Every test name that has gone from these crates was compared with the authors' lists. The changes of `one_bad_disk` (pages and instance), `liar`, `faults`, `plain`, `mayhem`, `disk_waits`, the verdict's tests and the audit were read. These are weaker, and accepted:

| test | why it may be |
|---|---|
| The audit's `OldDiskWithoutTwo` | It forbade service that the budget now allows. Every answer is still judged. |
| `one_bad_disk`, `sectors_that_heal` and `damage_to_the_checksums…`, on three votes | Two faulty groups of three may stop. The `budget` simulations demand that they are never silent. |
| `liar` | It counts every restart as a fault, and so excuses most stops. It still fails on silence, and `budget` is strict about stops. |

So three votes stop in some histories that the last release came through: one disk rots or drops a filler, and another is away.

## A second reading of the three weaker tests

Their diffs were read against the budget. None excuses a wrong answer, but none was as strict as before: each gave up service that the last release promised.

| test | verdict |
|---|---|
| `damage_to_the_checksums_loses_nothing` | Not accepted. Rot beside a rollback on three votes can be survived, since the liar is known. [The system is mended](../bugs/zeros-pass-for-checksums.md), and the test runs on three votes again. |
| `no_page_is_lost_on_sectors_that_heal`, `nor_is_any_with_two_failure_groups` | Accepted on five votes, where it runs unaided. **Weaker than need be on three:** the operator trusts damaged marks in every seed, without a check that any was in doubt. So it would miss a needless stop. It should try unaided first. Every page is still verified. |
| The instance's `rot`, `rot_before_outages`, `lose_writes_without_mirror` | Accepted as the budget's price, but **not replaced by tests as strict.** See below. |

- They were narrowed after 2 of 70 seeds needed the operator. The histories were removed, where they could have been kept and judged as "may stop, never silent". Beyond the budget these scenes no longer test that through SQL. The `budget` simulations of storage, pages and redo do, each for its layer.
- `disks_within_the_budget` charges for a restart, which the budget makes free. With under five groups no disk of another group restarts, so these scenes no longer have one rotten log beside a power cut of everything. That is a single fault, and must need no operator.
- `rot_in_what_vouches_loses_nothing_whichever_other_disks_leave` is true to its name only in five groups. In fewer, either what vouches is spared, or no other group leaves.
- `is_of_a_log` guesses from a block's bytes, so it may spare other blocks too.

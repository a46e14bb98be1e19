# The third audit

By an independent review, which wrote none of the system. It listed afresh what the documents claim, and added what the audit lacked.

## Why a planted stale read went unseen

[Journal 91](91-changed-fault-tests.md) left open whether the victim served no stale read, or the judge overlooked one. **It served none.** Of three rounds
whose records were kept, at cc5c818, two missed the bug, and in neither did the victim answer anything after its eviction. Its reads of the watched lists hung
until the repair. In one round they had been forwarded to the hub (they ended in 08007), and in the other they waited for a page (57P03).

The trap needs the victim to have the page, and the page to be cold. It arranged that with five wide rows between the lists of different instances.
Since there are runs, a flush takes those rows out of the leaves, which is the likely reason that the lists came to share pages; the pages themselves were not inspected.
So each pair of instances now also has a table to itself (fe50f7f). The test, its fault, victim and placement are unchanged, and so is the old trap.

| | rounds that caught it |
|---|---|
| before | 1 of 3 here, and 0 of 4 in journal 91 |
| with private tables | 5 of 6, and later 15 of 18 |

In three of those four misses the survivors' own rows stalled too, which is the mark of a cut in the middle of a change of schema. The victim then lacks
the catalog and can answer nothing, so the bug does no harm. The fourth was not examined. At that rate the test's six rounds all miss once in about 50,000 runs.

## What was claimed, and not judged

| claim | clients | judge |
|---|---|---|
| Large work is atomic and strictly serializable | A manager runs `COPY`, `INSERT`, `UPDATE`, `DELETE`, an archive with `RETURNING`, indexes (also unique), a constraint, a new column, a summary and `CREATE TABLE AS`. Four clerks change single rows of the same table. | Each transaction logs its place. The log is replayed on a map, and every survey, backup and the final state must be a state of that run, at a possible time. |
| A load or a constraint sees what is written meanwhile | A clerk inserts a key of the load, breaks the constraint, or refers to a row that is being purged. | Not both may succeed, and the job may be refused only if the clerk got through. |
| A summary has one place in history | Surveys read the log and the hot accounts. | None may have later accounts and lack the summary. |
| Triggers fire once | Lists that only `BEFORE`, `AFTER` and deferred triggers write. | As for any list; and the three tables agree. |
| An advisory lock has one holder | Holders read a list and append to it, in separate transactions. | No other's item lies between. |
| Any kept backup can be restored | Four in a series, through a killed command and hub; the second is removed. | Each is one instant of the history. |
| A key that was found free may be flushed before the commit | Payments wait up to 2 s before `COMMIT`. | The books. |
| When all are equally slow nothing moves | 30 ms on every link; also a starved instance that is not the hub. | The epoch and the hub stay. |
| History is larger than the caches | `--history` loads old payments, which are resent and read. | The books. |

Resends and reads from every level, kills at each step of a flush, and a sleeper whose runs are freed [were there](151-attacking-the-runs.md).
The back office runs only in rounds of its own and with `--back-office`: it is slow, and its locks and holds would skew the other rounds' stalls.

## Planted bugs

Ten are new. Each was caught; the last column counts rounds on the final clients or on slightly earlier ones.

| bug | claim | rounds |
|---|---|---|
| `EndsHideRowsBackwards` | `History` | 1 of 1 |
| `OverlookDeadHubsCommits` | `Once`, `NoEffect` | 1 of 1 |
| `HubSkipsDeferredTriggers` | `Triggers` | 1 of 1 |
| `AdvisoryLocksAreLocal`, `SessionsOutliveTheirLocks` | `Exclusive` | 1 of 1 each |
| `PatchIgnoresLateKeys` | `LargeWork` | 1 of 1 |
| `ConstraintIgnoresLateRows` | `LargeWork` | **missed**, then caught once constraints were obstructed more often |
| `IndexBuildKeepsOldEntries` | `Sound` | **missed**, then caught once the index outlived the round. Only `check` saw it, and no client |
| `BackupRemovesEarlierRuns`, `BackupSharesChangedPages` | `Backup` | **missed**, then caught once the backups waited for a compaction and a checkpoint between them |

Seven older ones had been caught only by the simulator. One round with the back office caught each: `TrustOldGenerations` and `DropTombstonesEarly`, which
journal 151 missed, and `DraftIgnoresChanges`, `HoldsAdmitReaders`, `PatchOverUnflushedLeaves`, `IgnorePatches` and `SnapshotsIgnorePatches`.

## What it found

**A write could commit after its advisory lock had gone to another session.** A lock counts as free once its holder's instance is evicted, since that "can commit nothing
more". But the hub can, with what was forwarded to it. This was found by reading, and shown at the first try by a script. The audit's first clients
missed it in 12 kills, and so did the next. With writes kept waiting on the hub behind a row lock, it showed once in 12. Since 0f93052 a session that has a lock sends nothing
to the hub; the script then passed three times, and the audit through 36 such kills.

**It did not find** the ghost rows that the simulator did (fixed in 2765dc4): those need a small delete and a large load in one transaction, and no job here has both.

## The runs

Each had 13 rounds on four instances and six disks, with 1.5 million old payments (about 95 MiB), and 118 faults of 87 kinds. Rounds that spread their work have 64 MiB of
cache in all; those on the hub have 512 MiB each. Three to five rounds ran at once, on a 32-core machine at a load of 40 to 100.

| commit | requests judged | committed | result | over a bound |
|---|---|---|---|---|
| dd473ac | 4,073,867 | 3,488,788 | all 23 claims held, though advisory locks were not yet fixed | drains, to 0.74 s |
| f4fa996 | 4,280,485 | 3,645,556 | all held, and the slow planted bugs were caught | drains, to 0.39 s |
| 6081f5c | 5,021,145 | 4,330,835 | all held | drains, to 0.43 s; four interactive transactions took 14 s while both mirrors were paused |

The record times a whole transaction, so it does not show whether one statement of those four waited over 10 s. At 6081f5c all 46 fuzz targets passed a million inputs each.

## Wrong guesses

- That slow links on all instances should count as an operator's command, which leaves no outcome unknown. One change got 08007 after 9 s, as the documents allow
  of any fault. The new fault was corrected before its first commit, and asks only that no role moves.
- That a row lock held for seconds keeps writers waiting. They overtake it after 0.2 s; six holders in turn do it.

```sh
make audit FLAGS="--history 1500000 --at-once 3"
target/sweep/conclave-audit faults isolate-one --bug NoMembershipCheckOnReads
target/sweep/conclave-audit faults pause-one,isolate-one --back-office --bug HoldsAdmitReaders
```

## On separate machines

`conclave-audit observe --back-office --history 4000000 --duration 4m` at 6081f5c, once: eight instances with caches of 32 MiB, 24 disks, TLS, about 2,500 payments a second.
The faults came from outside: loss of power to one instance, one disk, all instances, all disks, and everything; a split of four against four; two instances cut off from all; and a pause of 8 s.
The judge found nothing wrong in 1,568,527 commits. It cannot tell from outside which side of a split served, and no backup, scrub or operator's command was made. The longest time without a payment was 15 s,
of which the power was off for about 7.

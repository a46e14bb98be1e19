# Attacking the runs

An independent review of [journal 150](150-runs-under-a-delta.md): on paper, in a model, in the simulator and on real processes.
**It found no wrong answer and no lost row.** It found three faults of service.

## What broke

| found by | fault | now |
|---|---|---|
| paper | A full disk group could not delete. A cold row's delete *adds* a tombstone, and the flush and the compaction that free its space need new files. | Storage keeps headroom (a84604b). |
| simulator | While every device failed its reads for a few seconds, runs called that damage: payments got XX001, where pages give 57P03. | `runs::Error::Unreadable`. |
| seed 2001 | With no hub, each member took itself for the hub and left compacting to the others, until the disks were full. Only tests turn the hub off. | Fixed (5c59c21). |

Seed 2001 was hiding in the counts: 91 seeds of 100 flushed, and only 85 compacted.

## What held

**On paper:** splits and merges between the steps, rival flushes and compactions, marks against publication, snapshots, dropped trees,
overflow values, findings, proofs of membership, disks that are rolled back, and the standby.

**A model** (`crates/compaction/tests/model.rs`) takes every interleaving of flushes, writes, splits and merges on two keys, with slices
copied ahead of their publication. The rule holds in 11.2 million states of three flushes and two writes, and 1.7 million of two and five.
Three flushes with three writes did not end in nine minutes. Without any one of four safeguards the rule fails.

**The simulator** now has runs in every seed, with clients that resend and read old payments, race for one key, and change a few rows back and
forth (`lamps`), and with rivals that flush and compact out of turn. A second scenario strikes at 14 steps of that work. Of 1,420 seeds, about half
of each kind and on four builds, only 2001 failed. In batches that were cut short before its fix, two more seeds ran out of space as it did; their numbers were
not kept, so the same cause is a guess. All this is far short of the 20,000 of `make simulate`.

| rule | planted bugs, all caught by the whole stack within 16 seeds |
|---|---|
| L1 | `TrustOldGenerations` |
| L2 | `NoTombstoneUntilTrim`, `RunHitExcusesDelta` |
| L3 | `TrimIgnoresValues`; `TrimAfterLaterCopy` is so rare that a test arranges it |
| L4 | `NoticeBeforeCommit` |
| L5 | `PublishRunBeforeDurable`, `TrimBeforePublishing`, `FlushIgnoresRivals`, `CompactionIgnoresRivals` |
| L6 | `DropTombstonesEarly` |
| L7 | `DeleteRunsBeforePublishing`, `SweepUnpublishedRuns` |
| L8 | `DamagedRunReadsAsEmpty`, `MissingFilterSaysAbsent` |
| L10 | `BeforeImageIgnoresRuns` |

**The audit** flushes after 256 KiB in every round. What is promised of runs, and the claim that judges it:

| promise | claim |
|---|---|
| A payment of any age is found, and an account's entries have no gaps. | `History` (new) |
| A payment that is sent again is refused, wherever the first lies. | `Durable`, `Once` |
| Flushes and compactions change no answer, and are invisible to reports. | `Serializable`, `NoPhantoms`, `Snapshot` |
| They may be killed at any step, and leave nothing behind. | `Recovers`, `Reclaimed` (new) |
| A damaged run is read from its mirror. A freed one is never read as something else. | `Mended`, `Sound`, `Answered` |
| A backup has the runs of its instant. | `Backup` |

All 80 faults ran, on 152c12e and a build of ten minutes later, at a load of 60 to 200. Every claim held over 1.9 million commits. `Reclaimed` was
judged only in the later 21. **The audit is blunter than the simulator:** in one round each it caught `BeforeImageIgnoresRuns`, and missed
`TrustOldGenerations` and `DropTombstonesEarly`. Probably no client waits between finding a key free and its commit, and few of its deletes sink far.

## Wrong guesses

- That an evicted sleeper would read another file's bytes, and report damage. No seed shows it: the disks check a reader's membership too.
- That a flush must stop once a rival has beaten one of its slices. The model finds no harm in going on: the later slice's marks refuse the rival's trim.
- That the sleeper's test caught a stale read, when it began to fail. Its scan had come to be cached, and was over but for the answer. It now proves that it is not.

## Left

- A value that has lost its overflow pieces gives 40001 for ever, not an error that says so. Only planted bugs have caused that.
- Creating and deleting runs queues on the control node with the records of a rebalancing. With twenty of them waiting, each record took 0.7 s.
- Each new file encodes the disk group's whole catalog, to see whether it fits. That has not been timed with the files of 12 TB.

```sh
CONCLAVE_SEEDS=0..1000 cargo test -p conclave-instance --test simulation runs::a_flush -- --nocapture
make model audit
```

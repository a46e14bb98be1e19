# An independent review of the standby cluster, the roll from 0.3.0, and large backups

## Found and mended

[A standby claimed commits that it lacked](../bugs/a-standby-claimed-commits-that-it-lacked.md), [what 0.3.0 could not read](../bugs/what-0.3.0-could-not-read.md), and
[a backup trusted files that nobody had read](../bugs/a-backup-trusted-files-that-nobody-had-read.md).

## Run, and found sound

- **The roll,** twice, with the real 0.3.0, last to commit 1bc548dc: forward, back and forward in three orders, at 2,500 payments a second, with flushes, merges and an archive. Both releases' `status` said
  "All is well" after each step, and they shared a series of backups. Then it was finalized, and a standby and a restore had the same rows.
- A standby's books were verified twice, and it was checked, while it followed 25,000 payments a second.
- A switchover and its reversal are now in the audit, with the hub killed.
- In the simulator: another instance dies at the demotion, beside a standby that has sites; a long reader's table is truncated, dropped, rewritten or retired; ten tries to make a transaction
  of a standby writable; homes of ranges on both sides; 63 more seeds of faults at each step of a switchover.
- Of 24 more seeds of `both_clusters_may_have_homes_of_ranges`, number 10 failed, by a fault of the test that is still there. The primary's disks were full, so its redo was rightly lost to the stream.
  That is declared after 10 s, and the test had asked before then whether the standby was broken.

**The long lags** were not seen again in two runs of a minute. The largest were 1.0 s at 15,000 payments a second and 1.5 s at 25,000, both in the standby's first four seconds, while it read
3,000 to 7,000 pages a second into a cold cache. Later the largest was 0.8 s. That may be the cause, but it is not shown.

## Only read

- Every type that derives its encoding was compared with that of 0.3.0 by a script. The changes to the layers that store or send were read, but only a part of those to `tree` and `redo`,
  and little of the planner, lowering, `feed` and `wire`.
- A tick seals the logs of the dead before it lists them, so the last segment of a switchover has their commits. A patch always writes the root tree, so `may_apply` stops it.
- The rows of slots and the queue of `NOTIFY` are rightly copied. A member that joins finds the adopted trees.

## Left as it is

- Rot in a run that finished backups share may go unnoticed for 31 more. The manual now says so.
- New SQL in a routine's body, or a new template of `to_char` in a check, is accepted at level 3, and fails with 0A000 on an old instance.

## The changed tests

All three are as strict as before. The audit's judge spares only a standby the test of one instant. `levels.rs` no longer crosses a change of the record's format, since levels 3 and 4 have the same.
Not listed, and sound: `another_version_is_told_ours` expects two protocols to be offered.

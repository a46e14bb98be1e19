# An independent review of upgrades, the redo record and the committer

## Found
- [A clean stop was not upgraded](../bugs/a-clean-stop-was-not-upgraded.md), and [a killed restore left its disk servers](../bugs/a-killed-restore-left-its-disk-servers.md).
- An update logs its whole row, so less fits one record. With `--redo 8MiB`, a loop that changes one number in 4,000 rows of 800 bytes committed in 20d960c.
  Now 2,600 get 54000. One statement over 30,000 such rows commits, as does the loop with `--redo 256MiB`. It is the documented limit, and the changelog now says so.
- A note of 20d960c has no tag, so `commits_of` would misread it. Recovery and backups skip it. A change stream must not begin in a log that an upgrade has carried.

## Run
Backups of bd4fd95 and 4faee0d, after 400 tables were made and 390 dropped, with 7,572 rows whose long keys and values fill their pages, and whose bytes are all the tombstone's.
Both restored with the same answers, and were sound before and after more changes.

## Only read, with nothing found
`Split::image` and `shrink`; the steps of rows; `commit/rows.rs` with patches and tombstones; the committer's apply; the order of the clock's generation and timestamp among
threads, which no simulation can show; the conversion of objects, texts and manifests. So was the batch that is sent as a proposal.

## Tests that had chosen seeds
`World::force_buggify` takes a site from the seed. The tests of `reports` force their unposted splits, and one forces a reader to be outrun.
Those of `lanes` name their victim, sweep the lateness or the phase and assert a probe, or wait until a write is in flight. That of `disks` makes each kind of change.
The 71 seeds that once failed are now 71 plain ones.

# Review of the change stream, the archive and retention

An independent review read `stream`, the archive and the S3 store of `backup`, `roll_forward`, and the changes for retention and for large joins.

## Found and mended

- [Late requests to S3](../bugs/late-requests-to-s3-undid-a-backup.md), [a lost end](../bugs/latest-passed-over-a-lost-end.md),
  [a half-destroyed tree](../bugs/a-restore-could-not-go-on-from-a-half-destroyed-tree.md) and [orphans](../bugs/children-outlived-their-parents.md).
- After a break, a restarted archiver went back to a backup of the old stream, which can lead into no other, and broke a second time (whole-stack seed 7).
- The collector stood still for 8 s while it asked for a new file, and lost redo (seed 40). Its files queued behind those of compactions, and now do only on full disks.
- `latest` preferred a later backup even if the archive ended before that one's second mark. This was only read.

The last three have no directed test. The whole-stack test now demands a cause for every break. Of its first 32 seeds, five broke as clocks went back, and one for lack of room.

## Run, and sound

- Simulated: retention through restores to four moments; two archives while an instance is removed; disks put back; a restore of a restored cluster.
- The S3 client against a mock that redirects, echoes the request, or talks nonsense: no credential was shown, and no redirect followed. Without credentials it connects to nothing.
- `scripts/weed.sh` into an empty directory. It needs micromamba, and only warns without it.
- Runbook 8 as it is written. `pg_dump` and back, with quoted, generated and renamed retention columns.
- Horizons beside cursors, prepared statements, `REPEATABLE READ`, `COPY`, upserts, changes of type and an index that is being built. Late rows while a retention column is named, and under seven shapes of large delete with a subquery.

## Only read

The last checkpoint of a restore; that a payment does nothing for the stream without an archive, but for one atomic maximum of its time; the gaps in identifiers;
when merges take on a horizon; retention in pipelined chains, which reach rows through the same `get` and `scan`. The archiver's unit was verified, and not run.

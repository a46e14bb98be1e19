# An independent test of 0.6.0: the operator's tools and the disks

On real processes, with the release program of e53dcac4 and that of 0.5.0, on a busy machine. Nothing was lost, and no answer was wrong.

| what was tried | result |
|---|---|
| The roll from 0.5.0: forward, back, forward and finalized, with payments, large updates, kills and drains, an archive, a standby and a slot. Twice. | Of 3,545 and 5,323 acknowledged commits none was lost, doubled or stale on the primary, on the standby, after a switchover or in a restore. No time ran back under a lock. The slot, read in the second run, gave all in order. The checker caught a planted loss. |
| 22 fixtures of disks and backups, of all eight earlier releases, each taken to level 6. Everything was killed at a random moment of the upgrade or restore and of the finalization, and twice after it. | All are sound. The 21 with recorded answers give them. |
| The naming of an old database, three times, beside payments, a backup and an archive, with two instances killed, a disk blanked and a disk put back. | It ended each time. The books hold, also in restores from before it. |
| Seven shapes on one machine that 0.5.0 accepts. It refuses one or two disks. | Each opens, restores and finalizes. |
| Two hosts: with and without sites, with a dead vote disk, with a third host for data; removing or replacing a third host's last disk. | The changelog's step works, and no order takes the votes back to two hosts. |
| A plain restore beside an archive that runs, was killed, was given up, was pruned, began anew, or lacks files. | It gives all that was archived, or fails. |
| A disk's file on ext4 with `data=journal`. | It is refused. 0.5.0 serves it. |
| Two backfills in key order. | The table took 1.5 times its size. |
| Removing and replacing a vote disk while all disks are full. | The first is refused, and the second succeeds. |
| 26 earlier reproductions of disks, backups, object stores, standbys and commands. | None shows. Two more roll from 0.3.0, which is no longer offered, and were not run. |

**Can an untouched seat hide a commit?** No way was found. Its marks are on the disk before any member knows of that copy, a writer's view is never older than its log's opening, and a seat's date only moves forward.
So any write that counted has replaced them, unless the seat was offline or its disk lies, and the sealer tries both. The simulations with a lying disk passed 150 fresh seeds each, and those of moving seats 40.

## Found and mended

- `conclave restore` did not say that an earlier release's database has to be finalized.
- Four tests of old backups failed, since a plain restore applies the archive. Three cases [had lost their tests](changed-tests-0.6.0-levels.md).
- The changelog's steps were out of order, and lacked the refusal of an object store that ignores conditions.
- If 0.5.0 gave a third host a disk with data, that disk has no vote, and the finalization is refused. `conclave disks rebalance` is enough, as the manual now says. The refusal itself names only a further disk.

The units were read, and not run under systemd. S3's checksums, renewed credentials and conditions were read, and ran only in those reproductions that use an object store.

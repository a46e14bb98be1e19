# Upgrading the disks of 20d960c in place

**Problem.** Logs, metadata, marks and checksums move to the vote disks, in new formats. The only way across a change of format was a dump, which
would take weeks at 12 TB and loses passwords. 20d960c cannot negotiate a version, so no rolling upgrade can start from it.

| option | verdict |
|---|---|
| Instances read both formats, and convert as they run | It keeps receipts, notes and hedge logs alive, which the new design exists to delete. |
| Recover old logs in the upgrade | The same: about 3,000 lines of sealing, frozen for ever. The old program does it already. |
| Offline, after a clean stop, switching in one epoch | Chosen. It needs a reader of the metadata, and proof that the logs are empty. |

**How it knows of a clean stop.** I first meant to ask the epoch record. But the last instance to leave has nobody to record that, so a clean stop and a kill
look alike there. It therefore reads the logs: each must be cut to its end, two copies must show that end, and no hedge log may have more.
That needs a membership, so even a refusal adds an epoch. It is written in the old format, and to the old program is one more cold start.

**Wrong guesses.**
- A new salt for the new metadata seemed safer. But backups know their database by the salt, so the first backup after an upgrade would have been refused in
  its directory, and then copied everything. The salt is kept, and a test goes on with the old series.
- Starting the disk servers made a blank file for a disk that was not mounted, and an epoch would have recorded it as behind. Both are now refused first.
- After I shrank the fixtures, the backups held only redo: no pages, and in one no runs. Every test passed on them. A test that expected shared files showed it.
  The script now checks what it has made.
- One simulated world for all kills ran out of simulated time. Each seed now fails at one write.

**Measured,** with a debug build on a busy machine, once each. About 2 s of each is waiting for the old members' silence.

| cluster | seconds |
|---|---|
| 6 disks, stopped under about 14,000 payments a second, with TLS | 2.3 to 2.5 |
| 24 disks of 1 TiB, with a plain file of 100 GiB: 200 MiB of checksums, read thrice and written five times | 3.8 |

Time grows with pages and plain files, by 3 and 2 MiB for each GiB, and not with runs. So over 10 Gbit/s a minute covers about 4 TiB of pages, by arithmetic.

**By hand, with the old program:** it served and passed `check` after a refusal for kills, and after an upgrade that was killed amid its writes; it finished a
refused move. It refuses upgraded disks by their format. Two hosts, and stops by SIGTERM, upgraded too.

**Left.** A disk server that restarts alone during an upgrade must catch up under the old release. The old notes are not read. They would matter only if a lone
copy had dropped the first write after a cut, its mirrors had been resynced from it, and the instance had then been killed.

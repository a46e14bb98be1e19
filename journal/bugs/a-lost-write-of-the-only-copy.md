# An old page was served while its mirror was away

**How it showed.** A disk lost a write of a page, or put the old page back, while the page's mirror was away. The old page was served and backed up.
If the mirror had missed that write too, the resync made the two agree on it. And a page that was destroyed there stayed an error although the mirror's copy
was current, once no instance remembered that.

**Cause.** Only the page itself knew its version.

**Fix.** `db/witness` holds the version and checksum of every page's last write, in as many failure groups as a log. A write of a page ends only once
the control node has recorded it there, and every read, rebuild, backup and scrub compares. An older page is 57P03 while a copy is away, and then XX001.
A copy that a resync has set aside is used again if it is the recorded write, or if a recovery's logs lead from it to that. If a block of the witness is lost, its pages need every copy until they are written or scrubbed.
A plain file's checksums are its witness, and now have as many copies as a log too. A lost write of a run always failed its checksum.

**A bug of the fix.** A recovery that gave a page up left a copy that was set aside as it was, and cut its redo. A copy of the witness that returned later could then vouch
for that copy, without its last changes. The mark is now raised first (`a_mark_that_returns_late_…`).

**Rejected.** Recording only while a mirror is away misses a write that was lost before it left. Keeping the redo has no bound. A third copy of
the pages takes half as much space again, does nothing for two failure groups, and does not notice when all copies go back.

**What is left.** Every online copy of the witness may lose the write too. With three failure groups that takes two bad disks, or two away.
With two it can take one that drops both writes while the other group is away; on two disks nothing else could know.

**Tests.** In pages, `witness::*`, `one_bad_disk::*_give_no_old_page`, and two in `last_copy` that were known issues, and so were seen to fail.
In storage, `a_write_that_the_only_online_copy_lost_with_its_checksum_is_an_error`.
Two tests of backups zero a page and expect an error. The backup now takes that page from a cache, so they also wipe the witness, and ask what they did before.

**Cost.** 0.3% of the pages' size in each of three copies, one extent at the least, and up to 8 MiB on the control node. A miss reads three more blocks, side by side.
Each batch of page writes ends with a call to the control node and its write, and waits if that node has stalled. None of it was measured.
Disks without the file are refused. The protocol is 34, and the storage metadata has format 4.

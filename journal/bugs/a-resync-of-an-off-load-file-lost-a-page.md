# A resync of an off-load file lost a page

**Found by** a review of [off-loading](../decisions/941-a-slow-pairs-pages-are-off-loaded.md).

**How it showed.** One disk of an off-load file had dropped a page's last write. The other returned, and read that block as junk or zeros for a while. The resync put the old page over it, and the page gave XX001 for good.

**Cause.** A resync must ask the pages before it overwrites what it cannot read. Both of its questions were registered by the id of the data file, so nobody answered for another file.

**Fix.** The questions now go to the pages by a file's name, for every file. For an off-load file the pages first look at the marks and the other off-load files, and read the slow pair only for what those leave open.
The resync gave the answer 3 s in all, which a slow pair alone can use up. That limit is now on the repair only, which may wait for a recovery, and grows with the time that a read takes.

**Cost.** A resync can wait for up to a minute for each answer, if the disks that are online are that slow.

**Test** (pages). `a_resync_of_an_offload_file_spares_a_last_copy_that_is_misread`, with junk and zeros, beside pairs of 300 and 30 KB/s. The planted `OffloadResyncAsksNobody` is the old behaviour, and fails it. It was not tried on real processes.

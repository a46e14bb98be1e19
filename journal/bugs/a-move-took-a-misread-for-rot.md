# A move took a misread for rot

**Found by** reading [the fix before](a-move-freed-a-copy-unread.md).

**How it showed.** In the simulator, a disk was added while others gave wrong bytes for 15 s, in blocks whose mirrors had rotted. Those that moved were lost.

**Cause.** Junk from a disk that stays in the cluster counted as rot at the first read.

**An attempt that failed.** Such an extent stayed for as long as its copies were online. In `zeros_or_garbage_on_the_only_online_copy_give_no_old_page`, seed 5, pages that were really lost then kept the replacement of another disk from ever ending, and `status` advised giving up a sound one.

**Fix.** The extent stays, and is read again, until 30 s after its disk's first such block. That holds also when the mirror has been given up.

**Cost.** A rebalancing that meets a lost block ends up to 40 s later. **Open:** a longer misread. Until it ends, every answer of the disks is that of rot.

**Tests** (storage). `nor_one_that_a_disk_which_stays_misreads`, and `known_issue_a_move_outlasts_a_disk_that_misreads_for_minutes`.

An independent test of this fix found three more ways.

- **Zeros** in place of junk were not waited for. Beside a mirror's junk they now get those 30 s: `a_move_waits_for_a_last_copy_that_reads_as_zeros`.
- **A resync** put a mirror's old page over junk. It now keeps the junk unless the mark names that page: `an_old_page_replaces_no_copy_that_reads_as_junk`.
  Zeros were [mended later](a-resync-overwrote-misread-zeros.md).
- **A later misread** got no time, since that was counted for each disk. It is now counted for the same bytes in the same place, and the test has four misreads.

**Zeros on a disk that is to leave** were given up after those 30 s, although its junk was waited for. Now both are: `a_disk_that_is_to_leave_may_read_zeros_for_minutes` failed before.
If the block is really lost, the removal waits and names the disk, until the operator stops it and repeats the order.

**A second attempt at the longer misread.** The extent stayed for good, but only while no disk was leaving or absent, which is what the first attempt had stopped. The known issue's test passed.
But with blocks that had rotted on both copies, adding a disk never ended: `blocks_that_have_rotted_on_both_copies_keep_no_new_disk_waiting` has the same disks, and failed. It also left the loss in every replacement. It was undone.
A fix would have to keep the old copies beside the new ones, and let the scrub try them again. No map can list those.

**Zeros beside an old page** were believed at once, as an independent test showed, since the old page is sound. Now the owner is asked, as for junk: `a_move_waits_for_zeros_beside_a_mirror_that_has_dropped_the_last_write` failed before.
**Open,** and not tried: zeros on every copy, as when the mirror has dropped the only write of a run's block. Every run that is being written looks so, and its owner vouches for none of those.
To ask would hold up ordinary moves, with the advice to give up a sound disk.

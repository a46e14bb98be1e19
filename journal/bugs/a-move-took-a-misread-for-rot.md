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

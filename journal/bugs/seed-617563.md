# Seed 617563: a change of disks that did not end in 90 s

**How it showed.** A sweep at 4faee0d. The seed waits 90 s for its operator, who adds a disk and then removes another.

**Cause.** It was replayed at that commit. The operator had drawn the lowest rate, 1 MiB/s, for 246 extents of 256 KiB: 62 s at the least. The load's runs are a file of one
extent each, so nearly every extent was a move of its own, with four records of metadata on disks that take up to 8 ms, beside ten changes of files a second. Moves ended
steadily, about three in two seconds. With only that wait lengthened, the two changes ended after 106 s, and the rest of the seed's checks held.

**Fix.** None: nothing hung, and no promise gives a change of disks a least speed. A sweep met [such a seed again](seed-3000700.md), and the wait was then replaced.

**Test.** `disks::a_change_of_disks_beside_busy_files_never_stands_still_nor_outgrows_its_plan` judges what would have been a bug: 5 s without progress, or twice the planned bytes.

# A page whose only good copy could not be read during a recovery was lost for good

**How it showed.** Seed 626 of `one_bad_disk`, at 8240f5c. A recovery needed a page whose only current copy lay on a bad sector. It overwrote both copies and let the page's redo go,
so nothing was left when the sector healed. If the good copy was on a disk that was away, the recovery waited instead, and with it every checkpoint, until the logs were full and all commits stopped.

**Cause.** Redo could live only in the logs, which must be cut.

**Fix.** Such a page is *stranded*. Its redo and its mark go to a file, `db/stranded1-NODE-LIFE`, with as many copies as a log. Then its mark is raised, and the logs may be cut. Its copies are not touched.
Any read that finds no current copy looks in those files, and rebuilds the page if some copy now leads to the mark. Until then the page is 57P03 while a copy is away, and otherwise XX001.
The scrub and `check --repair` delete a file once its writer has left and all its pages are on every mirror.

**Rejected.** To wait for the sector would let one page that is really lost stop the cluster for ever.

**What is left.** On full disks the recovery waits for the space, and so do checkpoints. A block that can be read on no copy when a move frees it is gone.
The files are not scrubbed, and one whose page never comes back stays.

**Tests** (pages). The three in `stranded`, and `a_disk_that_goes_back_brings_back_no_page_without_its_last_changes`, which expected an error and now expects the page. All failed before.

**Cost.** An extent on three disks for each life that strands a page. A read of a damaged page also asks the control node for those files, and reads them. A program from before this fix does not know them: it gives XX001 for their pages, and its check names them.

# A resync overwrote a last copy that read as zeros

**Found by** an independent test of [the fix for junk](a-move-took-a-misread-for-rot.md).

**How it showed.** A returning disk had the only current copy of a page, and read zeros in its place for a few seconds. The resync wrote over it, and the page's rows gave XX001 for good.

**Cause.** Zeros were taken for a place that the disk had never been given. They got any sound source, even one that had dropped a write, and beside a rotten source a pattern that says "missed".
And at a cold start the resync could begin before the pages were open, so that nobody was asked about junk either.

**Fix.** That pattern is no longer written there: pages read it as zeros anyway. Where a sound source would replace zeros or junk, the resync first leaves them and asks the pages, for which it waits if they are not yet open.
They look for a source that is behind its mark, and write that page again from a cache or the redo. Only if neither has it do the zeros stay. Extents whose zeroing the disk has missed, as are all of a blank one, are not asked about.

**Why not just ask the mark.** A mark is also ahead of the disks when its writer has died. Zeros would then stay although the redo needs the old page, and the disk would come online without it.
That would trade two lying disks for a crash and one dead disk. For the same reason the source is copied, as before, if the pages give no answer within 3 s.

**Cost.** Pages that were first written without the disk, in extents that it already had, are read three times instead of once.

**Tests** (pages). `a_resync_spares_a_last_copy_that_reads_as_zeros` and `so_does_one_at_a_cold_start` failed before. `a_resync_leaves_no_zeros_in_place_of_a_page_that_a_cache_has` fails with the mark alone.
A test with a writer that dies after its mark passed either way, and was dropped: that danger is reasoned, and was not seen.

**Open,** as an independent test showed: with a third fault, a pause of over 3 s just then, that copy loses the page. `known_issue_a_resync_spares_misread_zeros_although_their_mirror_pauses` shows it.
To begin the resync again instead was not tried. It must not wait for ever for a recovery that waits for this disk.

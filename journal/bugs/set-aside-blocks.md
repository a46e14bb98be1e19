# Three flaws in what a resync keeps

An independent review of [the fix for resyncs](resync-destroys-the-good-copy.md) found these.

**An old page was rebuilt and served.** One copy of a page was zeros, its mirror's was set aside, and its owner had died. Recovery took that for a first write
that a crash had cut short, and built the page from nothing. But logs are not cut at one instant, so one may hold just the page's first changes. The result was served,
and would have replaced the copy that was set aside. Now the logs must reach that copy's version, or the page is an error.

**A crash could pass for damage.** A first write that reached only one disk is set aside when that disk returns. The mirror's zeros tell pages and hedge logs that
nothing is lost, and a resync or a move of the mirror replaced them. Recovery would then have refused, with no disk damaged. Those zeros now stay.

**A move lifted the guard of a whole file.** After any move or growth, a disk that had been away was taken to hold another file's blocks there, and got its mirror's rot.
Now a page is kept if the rotten one was the same write, and is otherwise set aside; a log block is kept in the first case.

Zeros in such a file were [mended later](zeros-beside-a-move.md).

**Tests**, each seen to fail first: `recovery_builds_no_page_that_is_older_than_a_copy_which_is_set_aside` (pages),
`a_block_that_is_set_aside_does_not_replace_the_zeros_of_its_mirror` and `a_move_elsewhere_in_a_file_does_not_let_a_resync_overwrite_its_last_good_copy` (storage).
`one_bad_disk` now also has moves, and power cuts in a row with no damage; those found nothing more.

**Cost.** None.

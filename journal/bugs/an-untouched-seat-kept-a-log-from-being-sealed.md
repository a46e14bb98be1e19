# An untouched seat kept a log from being sealed

**Found by** seed 5100727 of the whole stack, in an independent review.

**How it showed.** One of three votes moved as an instance died. Its next life died just after its log had been opened, and another vote disk restarted.
All disks were then online and sound, and recovery asked for `--give-up-damaged-log-ends`.

**Cause.** Neither life had written its cut mark on the new seat, which still said "untouched". That counted as a denial only for a seat that had moved *since* the log's opening, and together with its former disk.
For a log that was opened after the move it counted for nothing. Of the other two seats one may have been away, and one may lie.

**Fix.** An untouched seat denies every write by a view in which it already had its disk (`Ring::untouched_seats`). That holds for the cut mark, the directory and the reach.

**Why it is safe.** The marks are written once, before any member knows of that copy, and no resync or move copies a block of a ring. A write of a register ends only once both its blocks are on every online seat, and no block is sent before its reach.
So a disk that still shows the marks was not written, or was offline, or has gone back. The sealer already tries both of those histories for every denial. A blank disk shows zeros, which deny nothing.

**Test.** `a_seat_that_no_life_has_written_denies_a_later_cut`, which also catches the planted `UntouchedSeatDeniesNothing`. Its first form passed without the fix: with spare failure groups the three votes became five.

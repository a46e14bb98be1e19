# Garbage ended a log in silence

**How it showed.** The last block of a dead log turned to the same garbage on every copy, or the first three blocks of its ring to zeros. Commits vanished with no error.
A ring whose hedge logs were gone likewise passed for a node without logs.

**Cause.** Equal garbage was excused, because a resync spread rot. Zeros were what a new ring held. A missing file meant "discarded".

**Fix.** The place after a log must hold something sound on some copy, in the hedge logs too. A ring counts as made only once its directory, its cut mark and a
filler are written, so zeros are never legal. Only the control node makes and deletes rings, one request at a time, so a ring without hedge logs is damage.

**Tests.** `ends` (redo), all of which failed before. `rot_just_beyond_the_end_of_a_log_is_no_error` demanded the bug for half of its seeds;
it now damages one copy, either one, and the other case must be an error.

**Cost.** Redo has format 5. Garbage just beyond a log's end, on every online copy, now stops recovery although no commit was there.

# A recovery read empty frames that were gone

**Found by** the simulator, once other fixes had changed its schedules.

**How it showed.** A recovery never ended, and called a sound log damaged. Nothing served, even after a restart.

**Cause.** A log began with empty frames, as follow a change of the seats. A cut before its first record released them without moving its position, and the ring then filled. A reader knew the first of them as that position's block.

**Fix.** A reader that finds that block overwritten searches for the first frame that has the byte.

**Cost.** A read of a part that really was cut takes one more search.

**Tests.** `a_log_is_read_from_its_start_once_it_has_overwritten_the_empty_frames_there` (redo). Seed 0 of `large_work_has_a_serial_order_beside_small` failed without the fix.

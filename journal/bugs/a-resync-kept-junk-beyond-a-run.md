# A resync kept junk beyond the end of a run's file

**Found** by runs' `a_run_that_is_spared_the_zeroing_leaves_nothing_of_an_earlier_file`, seeds 4 and 7, once another change had shifted its timing. That test shows it.

**Cause.** A disk missed the zeroing of the block beyond the file's end. A resync keeps damage in the face of zeros, since it may be a write that can be read another time.

**Fix.** Beyond the end of a file that is written once, the zeros win. It costs nothing.

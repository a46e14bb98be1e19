# A run that only a reader needed was nobody's

**Found by** reading.

**How it showed.** The scrub passed over it, and its copies never left a dead disk.

**Cause.** Both knew only the runs that a tree lists.

**Fix.** They ask the collector, which finds the description in the segment that attaches the run.

**Test.** `a_run_that_only_a_reader_needs_is_scrubbed_and_moved_off_a_dead_disk`.

**Cost.** None.

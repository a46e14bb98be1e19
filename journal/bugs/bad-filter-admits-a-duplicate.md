# A wrong filter admitted duplicates, even after the scrub had named it

**How it showed.** A run's filter was changed under sound block checksums, as faulty memory would leave it. About 280 of 1,200 duplicate keys replaced their rows.

**Cause.** Nothing tied a filter to its rows but the scrub, which only reported.

**Fix.** Invariant 7 of `runs`. The writer sums each plane and the prefix ends, then tries every key on the planes, and puts the sums into the
directory. A plane or a list of ends that differs from its sum says "maybe" of every key, on every instance and from the first read on.

**Not chosen.** Marking the run in its manifest once the scrub has found it: a pass takes days, and duplicates would be admitted until then.

**Test.** `a_filter_that_is_not_the_one_that_was_built_hides_no_key`, in `runs`.

**Cost.** Eight probes for each key that is written to a run, and about 45 bytes for each segment. The sums follow the directory's old contents, so
runs without them, from older backups, can still be read; they gain sums when they are compacted.

# A sequence's `last_value` was ahead of its last draw

**How it showed.** A lone client drew twice within 50 ms, and read 3. PostgreSQL does that only under `CACHE`, or after a crash.

**Cause.** An instance takes a run of a busy sequence's values, and the sequence's row is the end of that run.

**Fix.** The reader asks the instance that holds the last run to drop what it has not used, moves the row back over that, and only then looks (`execute::surplus`).
A failure in between leaves a gap. Reads are compared by value, so a row that went back and came to the same value again would pass for unchanged, and a `setval` back
beside it could leave a stock that overlaps the row. A second key now counts the row's turns, and each going back checks it. The older `give_back` had that hole too.

**Tests.** `the_last_value_of_a_busy_sequence_is_its_last_draw` was a known issue. `last_value_is_the_last_draw_on_any_instance…` reads on another instance,
and `looks_at_last_value_beside_draws…` demands that no value comes twice. No test has met the hole above; it was found by reading.

**Not done.** Showing the last draw without moving the row: whoever sets a sequence by it would have the rest of the run given twice.

**Cost.** A look asks all members unless its own took the last run, and may commit once. It waits 1 s at most for that. The next runs are short again, which costs up to
14 commits. A new question between instances (protocol 35), and a second key in a sequence's tree (the catalog's format 8).

**Left: ahead, never behind.** Others may take a new run between the two steps; only a commit for each draw would prevent that. A dead or silent instance gives nothing back. Nor is one asked for a
`READ ONLY` transaction, since a dump must not wait; for a role that may not draw, since it could slow all draws; or with `CYCLE`, where the row repeats itself.

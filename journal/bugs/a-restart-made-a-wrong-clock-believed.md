# A restart made a wrong clock believed

**Found by** an independent test of the operator's tools.

**How it showed.** A restore to a moment lacked the commits of its last 4 s.

**Cause.** An error of the clocks was known only if it filled just one period. And a member that had been alone for a second counted as one that others had agreed with.

**Fix.** All periods between a step and its undoing, or a disagreement, are refused. A member that is alone proves nothing.

**Test.** `an_error_that_is_undone_or_disputed_is_refused_in_all_its_periods`, `a_clock_that_was_alone_does_not_outvote_one_that_returns`.

**Cost.** More moments are refused while clocks misbehave.

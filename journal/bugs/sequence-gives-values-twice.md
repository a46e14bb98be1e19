# A sequence that was altered in large work gave values twice

**How it showed.** After a migration had widened an identity column, all values that others had drawn meanwhile were given
again.

**Cause.** `ALTER SEQUENCE` moved the sequence to a new tree, and began that where the old one stood on the draft's snapshot.

**Fix.** A sequence that still goes the same way keeps its tree, so old and new definitions draw from one row, and there is
nothing to catch up with. Stocks are kept by steps and limits, so every instance drops its own. One that turns round or may
cycle gets a new tree, and the transaction that commits checks that the old one has not moved. Reading the place again at the
commit was rejected: the migration may have drawn from the new tree by then.

**Test.** `sql/tests/simulation/sequences.rs`: `a_sequence_that_is_altered_goes_on_after_the_draws_of_others`.

**Cost.** Values that are drawn after an `ALTER SEQUENCE` which is rolled back leave a gap.

# `FOR KEY SHARE` in large work gave a deleted row

**Found by** an independent test of this release's fixes.

**How it showed.** A draft that had run again under holds was given a row that had been deleted since its snapshot, as if it had locked it.

**Cause.** A draft compares the rows that it locks with the latest, but not in the mode of foreign keys, whose parents may change. Queries share that mode.

**Fix.** It is compared too in a table where a query has asked for it. Any change of such a row then has the draft run again.

**Test.** `row_locks::large_work_shares_the_key_of_no_row_that_has_been_deleted`, seen to fail.

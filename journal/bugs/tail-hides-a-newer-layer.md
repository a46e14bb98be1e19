# A tail hid the rows of a newer layer

Found by an independent review, by reading. It was never released.

**Symptom.** `Levels::empty_tail` named a range as empty in which a run had rows. That became a finding, which the transaction trusted: a duplicate of such a key
would be admitted, and a look-up would miss the row.

**Cause.** All layers chose their restarts for the start of the range, but each then sought the start of the tail, which a newer layer had moved on. A search that passes a restart
takes it for a greater key, since it shares nothing with the entry before. So an older layer's end was "found" though it lay below the tail, and the tail's start was *assigned* from it, and went back.
That happened for one account in 32 of each older layer.

**Why no test saw it.** The random test has 43 groups at most, in tiny segments, so a list of ends hardly ever had a second restart.

**Fix.** A layer seeks the key for which it chose its restart, and the tail is only ever advanced. Either would do.
`the_tail_of_every_account_begins_after_its_last_entry_in_any_layer` requires the exact tail of 600 accounts, and failed on all its seeds.

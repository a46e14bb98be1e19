# A value from before a reload was given again

**How it showed.** In an independent review of [the `setval` that moves only a row](a-setval-that-cannot-run-again.md). An open transaction had inserted a row with the id 101.
Another, too long to run again, emptied the table, filled it, set the sequence back to 20 and committed. The first then committed its 101, which the sequence later gave again.

**Cause.** A replay, and a kept load, know their draws by the sequence's tree. Every other `setval` replaces that. This one ended the instances' stocks, but not what transactions had taken from them.

**Fix** (`execute::renewal`). Its commit moves the row to a new tree, so whoever comes later draws anew, or gets 40001 if the value was shown.

**Tests.** `an_insert_that_comes_after_a_reload_keeps_no_value_from_before`, which failed; and `a_transaction_that_has_set_a_row_commits_beside_draws_and_repeats_none`.

**Cost.** That commit is a change of schema. Unless the transaction is a draft, it gets 40001 if another instance takes a range during the commit itself.

# A batch for a table that was gone spun on the hub

**How it showed.** A transaction inserted 24 rows or more, and its table was truncated before it committed. It got 40001
after 8.5 s, though no answer would have changed.

**Cause.** The hub settled the assumptions from the last, so it met the destroyed tree before the schema version. That
is a plain conflict, which it tried again for as long as it could.

**Fix.** `Transaction::import` settles the reads of the root tree first. The batch is refuted at once, and its origin
runs it again.

**Test.** In `crates/sql/tests/simulation/large_work`: `a_batch_whose_table_is_truncated_runs_again_at_once`.

**Cost.** None.

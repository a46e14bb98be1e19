# Overwriting a table in key order doubles it

**Found by** an independent test of the promises.

**How it showed.** After one backfill in the order of the key, the runs took 1.98 times the table's size, with no debt, and stayed so. The manual allows half as much again. Spread over all keys it was 1.18.

**Cause.** `Levels::are_due` lets 64 flushed runs lie side by side, whatever share of the table they cover.

**Open.** A trial also made them due once those that cover older runs had half of those runs' bytes. The test below then held, as did the crate's other tests.
It was not kept: it changes when every small tree is merged, and neither the fault tests nor its cost in writes had been run with it.

**Test.** `known_issue_rows_that_are_overwritten_in_order_add_at_most_half`, in which 1.13 MB become 2.18.

# Overwriting a table in key order doubles it

**Found by** an independent test of the promises.

**How it showed.** After one backfill in the order of the key, the runs took 1.98 times the table's size, with no debt, and stayed so. The manual allows half as much again. Spread over all keys it was 1.18.

**Cause.** `Levels::are_due` lets 64 flushed runs lie side by side, whatever share of the table they cover.

**Mend.** They are also due once those that lie on sorted runs have half of all sorted runs' bytes. A tree must grow by half between two such merges, so
they add at most a constant to its writes, and a large tree reaches 64 runs long before. Rising keys lie on nothing, and are not affected.

**Test.** `rows_that_are_overwritten_in_order_add_at_most_half`, in which 1.13 MB became 2.18. It now looks after every flush.

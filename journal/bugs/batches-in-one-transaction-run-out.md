# A load in many statements ran out of patches

**How it showed.** The 257th insert of 2,500 rows in one transaction failed with 54000, after taking 8 GiB of the disks
for a few megabytes.

**Cause.** In a draft each middling statement makes a patch for each tree, each patch takes an extent, and a draft may
have 1,024.

**Fix.** Before a tree gets another patch, its latest ones are merged: eight small ones, or 32 of any size, tier by
tier. Patches are never merged across a savepoint that has been given out and not released. Undone patches are dropped,
and beyond sixteen a load is kept for a later run only if its data is gone.

**Test.** In `crates/sql/tests/simulation/large_work`: `a_transaction_takes_any_number_of_batches`,
`merged_patches_keep_the_last_change_of_each_row_and_their_savepoints`.

**Cost.** Each row of such a load is written a few more times. The limit remains for statements between savepoints that
are never released.

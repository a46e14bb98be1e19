# `setval(s, max(id))` went back over values that others had drawn

**How it showed.** An independent test of large work: in its second run it set a sequence by a table that it only read, and 100 values were given twice. The simulator showed the same after a cursor had moved a small transaction to a snapshot.

**Cause.** The check of its reads was skipped for a draft that holds its tables, though those are only the ones that it writes. And it was made only for drafts, though others read snapshots too.

**Fix.** Whoever is on a snapshot and sets a sequence back leaves the snapshot, or has its reads checked. After eight runs in vain it gets 40001, with the advice to lock the table.

**Tests** (session, `second_runs`). `its_setval_does_not_go_back_over_values_of_a_table_that_it_only_reads` and `nor_does_that_of_a_transaction_which_a_cursor_has_moved_to_a_snapshot` failed before.

**Cost.** Large work that reads a busy table and then sets any sequence back needs `LOCK`.

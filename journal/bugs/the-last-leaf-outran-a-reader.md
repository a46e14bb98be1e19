# `SELECT max(id)` got 57P03 beside a fast writer

**How it showed.** An independent review ran `the_last_row_of_a_growing_table_is_found` on more seeds. In two of 24 the query got 57P03 after 8 s, with no fault.

**Cause.** A short read takes the lock of its leaf. The last leaf had split again each time that it arrived, a thousand times in a row. The pursuit helps only those who borrow.

**Fix.** A scan that has not written gives that chase up after a second and sixteen waves, counts as long, and runs again on a snapshot (`transaction/src/scan.rs`).

**Test.** `reports::a_reader_that_the_last_leaf_outruns_takes_a_snapshot`. Both of the seeds that it had then failed without the fix.

**Cost.** Such a query takes over a second. A transaction that writes needs the lock, and still chases it for 8 s. No run has shown that one fails so.

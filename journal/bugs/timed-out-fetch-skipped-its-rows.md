# A fetch that timed out skipped its rows

**Found by** an independent check of a record of requests under faults.

**How it showed.** `FETCH 10` with `FOR UPDATE` got 55P03. After `ROLLBACK TO`, the next began ten rows further on.

**Cause.** The locks are waited for after the rows are read. The rows were taken back, and the cursor was not.

**Fix.** A portal whose rows are taken back fails with 55000, as in PostgreSQL. So does one that is interrupted while it is read ahead, which used to vanish.

**Cost.** PostgreSQL would let that last one go on.

**Tests.** `a_cursor_whose_fetch_has_timed_out_skips_no_rows` (session).

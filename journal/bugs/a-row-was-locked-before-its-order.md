# A row was locked before the order, or before a view's filter

**Found by** an independent test of clients.

**How it showed.** `WHERE id = 2 OR iban = 'Z' ORDER BY id FOR UPDATE` locked row 2 first, so two transactions that both lock in order got 40P01. With `LIMIT 1`, or a condition on a view's
computed column, it waited for a row that it did not give.

**Cause.** A look-up by key locks its row at once, if the binder has seen no join above it. The planner may still put a sort, a filter or a join there.

**Fix.** After planning, a scan keeps that lock only if nothing up to the true lock can drop or reorder its rows (`limit_early_locks`).

**Cost.** Such a statement runs again if its row changes while it waits, as one with a join does.

**Test.** `written::a_query_waits_for_no_row_that_it_does_not_give`.

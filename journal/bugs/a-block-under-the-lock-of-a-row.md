# A block of a sequence that was reserved under a row's lock held values that had been given

**How it showed.** By an attack on [the fix for other locks](setval-goes-back-under-a-lock.md). A client locks or updates a row that all who draw agree on, draws 6 from
its instance's stock, and sets the sequence to 505. Another instance had given 101.

**Cause.** The draw had to be the latest only under a table's or an advisory lock.

**Fix.** Also if the run has locked or written any row.

**Test.** `shown_values::a_block_that_is_reserved_under_the_lock_of_a_row_is_nobody_elses`, seen to fail.

**Cost.** Such a transaction runs again if later values have been given, which is 40001 if its draw was shown. With no lock at all the two calls are still no reservation, as in PostgreSQL.

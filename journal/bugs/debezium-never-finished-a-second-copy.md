# Debezium never finished a second copy

**Found by** an independent test of reports.

**How it showed.** With a slot that existed, each copy of busy tables got 40001.

**Cause.** It copies in a plain transaction, which moved to a snapshot only at its first long table, after balances had been shown.

**Fix.** A transaction that has asked for the feed's position and its identifier moves as soon as it begins by scanning a published table. Moving right after those two calls, the first try, gave payments 40001. Moving on the position alone would have frozen the view of every monitor that polls it.

**Test.** `a_copy_that_begins_at_the_present_position_is_not_ended_by_payments`.

**Cost.** None.

# Identifiers fell after repeated restores

**Found by** an independent test of a fix.

**How it showed.** With right clocks, `txid_current()` fell in a restore that followed two others, and on a promoted standby whose primary alone had been finalized.

**Cause.** A copy of a copy began three days ahead of the clock. And finalizing raises the identifiers, of which such a standby never hears.

**Fix.** A copy [stays below the clock's line](../decisions/731-copies-below-the-line.md), so the next needs no margin. `upgrade finalize` is refused until each standby's relay has told the primary that it is finalized.

**Test.** `a_later_copy_begins_above_those_that_it_has_never_heard_of`, `identifiers_rise_on_a_standby_whichever_cluster_is_told_to_finalize_first`.

**Cost.** A copy commits about 160 times in its first six days. `standby follow` must run while its primary is finalized.

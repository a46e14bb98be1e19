# A draft committed a count that had rested on a hold which it gave up

**How it showed.** Suspected by reading, and then reproduced: a summary counted one account, while the insert of the second had seen no summary. No order fits both.

**Cause.** A scan of a table that a draft holds is not noted in its footprint, as the table stands still. A role's draft that changes the schema also holds what it only
reads for its last round, and gives those holds up if it has to wait for another. It gave up one that it had kept from an earlier run too, and on which a scan had relied.

**Fix.** Before such a hold ends, the whole table counts as read (`release_guarded_tables_midway`). The other ends of a hold were looked at: each ends the run too.

**Test.** `large_work::holds::a_count_that_rests_on_a_hold_is_checked_once_that_has_been_given_up`, seen to fail.

**Cost.** Such a draft runs again if anybody changes that table while it waits.

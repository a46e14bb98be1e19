# Finalizing an upgrade split the locks of `postgres`

**Found by** an independent test of upgrades. The mend that gave that database its own locks and channels had caused it.

**How it showed.** Sessions of the database `postgres` from before and after `upgrade finalize` held one exclusive advisory lock together, and missed each other's notifications.

**Cause.** A session's names for both are fixed at its login, by the cluster's level.

**Fix.** Those from before end with 57P01 once their instance sees level 5. Renaming what a session holds would have needed all its masters at once.

**Cost.** Such clients connect again, once.

**Tests.** `no_session_of_the_maintenance_database_keeps_a_lock_that_later_ones_do_not_see` (instance).

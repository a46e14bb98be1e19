# A standby took rows of a later level

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster that had not been finalized could not go back to 0.4.1.

**Cause.** Nothing compared the two levels, and a new standby got the program's.

**Fix.** It gets its primary's. A relay waits while the standby's is lower, and a switchover needs both to be equal.

**Test.** `a_standby_has_its_primarys_level_and_takes_no_rows_of_a_later_one`.

**Cost.** A standby must be finalized first, or it lags until it is.

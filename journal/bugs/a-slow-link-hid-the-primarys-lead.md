# A slow link hid the primary's lead

**Found by** an independent test of the operator's tools.

**How it showed.** `promote` claimed commits that it lacked, if the primary was ahead by less than the link took. So it did after `standby create` had been run again.

**Cause.** The primary's time was compared with the standby's on arrival, and a backup's not at all.

**Fix.** Both are compared with a time from before the question.

**Test.** `a_slow_link_hides_no_lead_of_the_primarys_clocks`.

**Cost.** The time, and so the lag, is usually about 0.3 s more cautious.

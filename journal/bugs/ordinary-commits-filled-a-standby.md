# Ordinary commits filled a standby

**Found by** an independent test of a fix.

**How it showed.** A standby with smaller disks could be neither read nor promoted.

**Cause.** Room was looked for only if a batch had attached runs.

**Fix.** Each batch is cut short before the first segment that may not fit the free pages and the disks. Deletes need no room. It is an estimate.

**Test.** `ordinary_commits_that_fill_a_standby_leave_it_readable_and_fit_for_promotion`.

**Cost.** A nearly full standby stops a little sooner, even for updates that would have fitted.

# journald could drop audit lines

**Found by** a reading of the systemd units of 0.6.0. It was not reproduced.

**Cause.** By default journald takes 10,000 lines in 30 s from a unit, or up to six times that, and discards the rest. `log_statement` can pass that. The instance's wait for its audit line cannot see it.

**Fix.** The instance's unit sets `LogRateLimitIntervalSec=0`. The instance has its own quota for the lines that a role causes.

**Test.** None: the tests have no journald.

**Cost.** A busy `log_statement` now fills the journal, which then drops its oldest files sooner.

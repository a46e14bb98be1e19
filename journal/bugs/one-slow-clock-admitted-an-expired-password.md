# One slow clock admitted an expired password

**Found by** a reading of the code of 0.6.0.

**Cause.** `VALID UNTIL` went by the clock of the instance's own machine, although any one clock may be wrong.

**Fix.** It goes by the cluster's time, as `now()` does.

**Test.** `wrong_clocks::one_slow_clock_admits_no_expired_password`.

**Cost.** None.

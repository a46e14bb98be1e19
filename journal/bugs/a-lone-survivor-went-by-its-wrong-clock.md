# A lone survivor went by its wrong clock

**Found by** an independent test of the core.

**How it showed.** One of two instances had its clock an hour back, and went by the other's. When that was killed, `clock_timestamp()` at once ran back by the hour, under one lock.

**Cause.** A member [keeps the agreed time for a minute](../decisions/730-one-time-of-day.md). It worked that out, but one that was alone then went by its own clock regardless.

**Fix.** It does so only if that is what it has chosen. A step of its own clock still ends the minute, as when an operator mends it.

**Test.** `a_wrong_clock_stays_overruled_while_its_instance_is_alone`, which failed before.

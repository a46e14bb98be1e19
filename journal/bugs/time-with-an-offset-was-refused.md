# JDBC could not set a time

**Found by** an independent test of drivers and the protocol.

**How it showed.** `setTime` got 0A000.

**Cause.** JDBC adds an offset.

**Fix.** A numeric offset is accepted and dropped.

**Cost.** None.

**Tests.** `a_time_may_have_an_offset` (compatibility).

# All logs filled up behind a silent instance

**Found by** the simulator's test of tenants, once its logs were made small. Payments at every home waited for one paused instance.

**Cause.** No log is cut while a member is silent, and only an eighth of each was sure to be free.

**Fix and cost.** [682](../decisions/682-room-in-the-log-for-a-silence.md).

**Test.** `tenants::a_silent_home_holds_up_no_others_whose_logs_are_small` was expected to fail.

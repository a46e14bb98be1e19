# One slow link set the pace of a whole recovery

**Found by** an independent test of [a fix](recovering-instances-evicted-each-other.md), before its release. The hub was killed, and one survivor had 8 Mbit/s. Payments stalled for 7 to 28 s, not 2.

**Cause.** That fix evicted nobody as slow while a recovery got on, however slowly.

**Fix.** A member is spared only if another has been half as late in the same recovery ([681](../decisions/681-a-recovery-that-gets-on-is-left-alone.md)).

**Test.** The pages' `churn::a_member_that_alone_is_slow_in_a_recovery_is_evicted`.

**Cost.** If all links are narrow and only a standby reads, that is evicted once in vain.

# The throttle let in more than slow disks flush

**Found by** a run on very slow disks.

**How it showed.** The disks could not flush 2,000 commits a second. The rate fell to a tenth for 10 to 20 s.

**Cause.** The throttle never went below 2,000, so the trees outgrew the cache, and the flushes then missed it too.

**Fix.** The floor is at most three quarters of what the flushes have carried in the last 5 s, and at least 100. A flush that has not moved at all leaves it at 2,000.

**Cost.** A flush that stands still for seconds while the cache is nearly full can now hold new work below 2,000 a second, for 10 s at most.

**Test** (the policy's model). `the_throttle_holds_payments_to_the_pace_of_flushes_that_crawl`. It was not run on real processes.

**Still open:** at a million payments a second the trees outgrow the cache for a moment. Taking off the room what has been added since the leaves were counted left them at 1.01 of the cache. Forgetting a flush's hoped-for pace twice as fast did not help either.
Together the two cost a sixth of the rate after an overload, in `what_flushes_cannot_carry_waits_and_does_not_outgrow_the_cache`, so neither was kept.

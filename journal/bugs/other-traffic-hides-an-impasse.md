# A deadlocked member's other reads and writes delayed its eviction

**How it showed.** Seed 3 of `churn::a_member_whose_tasks_wait_for_each_other_is_evicted` took 3.6 s, against 3.5.

**Cause.** An impasse is counted in steps of 0.2 s, and a step was excused if any read or write was under way at its end. The member coordinated checkpoints,
whose short writes have nothing to do with the task that its log waits for.

**Fix.** A step is excused only if a disk was waited for at both its ends, as one that is slow or silent is.

**Test.** The same, unchanged. It fails without the fix.

**Cost.** The first step of each real wait for a disk now counts, which is 0.2 s of the 2 or 3 that an eviction takes.

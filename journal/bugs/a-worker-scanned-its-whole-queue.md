# A worker scanned its whole queue

**Found by** a review of weakened tests: the rivals' `DELETE … WHERE job = ANY (ARRAY(SELECT …))` had been rewritten, since each new job ran it again.

**Cause.** The subquery's own columns counted as references to the outer row, so the array could not pick the scan's keys.

**Fix.** Only outer references count. The rivals have their query back. It costs nothing.

**Test.** `refusals::new_jobs_do_not_disturb_a_worker_that_removes_its_own_by_an_array`.

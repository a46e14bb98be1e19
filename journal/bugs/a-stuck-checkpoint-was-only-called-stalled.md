# A stuck checkpoint was only called "Stalled"

**Found by** a review, and shown with a planted bug. A member whose checkpoint's task never woke stayed in the cluster, and every log filled up.

**Cause.** Only blocked threads and the log were watched. Every member's checkpoint stood still alike, so nothing told the sick one from those who waited for it.

**Fix.** A checkpoint and a recovery [name their waits](../decisions/680-jobs-count-their-progress.md). The member that names none resigns after 12 s.

**Tests.** The pages' `churn::a_member_is_evicted_whatever_its_tasks_wait_for` was expected to fail. `a_checkpoint_that_stands_still_names_its_wait_and_costs_nobody_a_seat` guards the other side.

**Cost.** A mutex for each batch of pages, and each leaf of a flush.

# A dead instance's payment committed after its recovery

**How it showed.** A forwarded payment waited on the hub for a row. Its origin was killed and recovered, its client found nothing under the
key, and 2 s later the payment was there.

**Cause.** The hub never asked whether an origin was still a member.

**Fix.** Invariant 5 of `routing`. Every transaction that the hub begins for another member knows its origin, and `Transaction::apply` refuses
it, under the latches, if the view has evicted that. No recovery ends before the hub has the view, so whoever looks afterwards sees the final
outcome. Whole transactions, remote sessions and batches all pass there.

**Test.** `dead_origins::nothing_of_a_dead_instance_commits_after_its_recovery`.

**Cost.** One look at the view in each forwarded commit.

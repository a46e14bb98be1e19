# One value cost the whole import, and only the cluster could abandon it

**How it showed.** [The review of the import](../checks/review-of-import.md) left both as they were.

**Cause.** A change that the cluster refused stayed at the head of the stream for good. And only the cluster knew the name of the import's slot.

**Fix.** The import now forgets that it has copied that table. The next command copies it from a new snapshot, and passes over its earlier changes, as after a killed copy.
The fence's comment has the cluster's identifier, so `--abandon` finds its own import in the source. Without the cluster it leaves a closed fence alone.

**Tests** (`import/source.rs`). `a_value_that_the_cluster_refuses_costs_only_its_table` and `it_can_be_abandoned_without_the_cluster_unless_it_may_have_switched`.

**Cost.** `--abandon` no longer waits for a cluster that is restarting. It then leaves the schema `conclave_import` there, until it is run again.

# A write to the cluster passed the import's switch

**Found by** an independent test of the import. 0.6.0 has it too.

**How it showed.** A row was deleted in Conclave after the last comparison. The command exited with 0, and the sides differed.

**Cause.** Only the source was fenced.

**Fix.** Before a comparison, each of the cluster's tables gets a statement trigger that refuses all writers but the import. The switch's own transaction drops those.
It first checks that they and their tables' columns are as they were at the comparison, and otherwise the rows are compared again. Comparing behind the fence was not chosen, since that stops the writers for as long as it takes.

**Tests** (`import::switches`). `no_write_to_the_cluster_after_the_comparison_passes_the_switch`, `the_rows_are_compared_again_if_a_table_of_the_cluster_has_lost_its_guard`.
An older test makes a stray write to see the comparison fail. It now takes the import's own pass to do so.

**Cost.** One call of a trigger for each statement of the follower, and one trigger to drop for each table while the writers are stopped. The copy runs before the triggers exist.
An administrator can still get past them on purpose, with that pass or by enabling one again.

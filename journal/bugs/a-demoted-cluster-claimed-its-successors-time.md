# A demoted cluster claimed its successor's time

**Found by** an independent test of the operator's tools.

**How it showed.** A restore from the old primary's archive printed a time after the new primary's first commits, so nobody sent those again.

**Cause.** A demoted cluster went on closing ticks.

**Fix.** It closes no time after the tick that follows its last commit, and refuses a backup.

**Test.** `a_demoted_clusters_stream_has_all_its_commits_and_claims_none_of_its_successors_time`.

**Cost.** None.

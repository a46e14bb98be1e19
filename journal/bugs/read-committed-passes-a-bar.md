# A READ COMMITTED transaction committed ahead of large work that came before it

**How it showed.** An independent test of large work. A role deleted an account and stayed open. Large work on the entries ran again, holding them; the role committed; the large work booked to that account, and left orphans.

**Cause.** A draft that bars readers takes its place at its snapshot, and checks nothing that it has read. That is right only if nobody who has read its table commits before it. A conflict on the table's version sees to that,
but it goes by the transaction's reads, and `READ COMMITTED` had forgotten the search for children. Until its first write it forgot the versions too.

**Fix.** A transaction keeps the set of the trees whose reads it has forgotten. They count for its premise, and its commit waits for a bar on any of them.

**Test** (session). `second_runs::nobody_commits_ahead_of_it_on_reads_that_read_committed_has_forgotten` failed before.

**Cost.** Such a commit waits for the large work and may get 40001, or one of the two 40P01, as for a serializable role. `conclave check` finds the orphans.

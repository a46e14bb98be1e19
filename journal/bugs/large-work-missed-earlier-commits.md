# Statements of large work missed earlier commits in `READ COMMITTED`

**Found by** an independent test of this release's fixes.

**How it showed.** After an upload that had run again under holds, `DELETE … USING` removed rows by a rate that had been changed before it was sent, and committed.
A cursor gave an old value, and an insert got 23503 for a parent that was there. The test added that `SKIP LOCKED` found no new job.

**Cause.** Such a draft takes its place at its snapshot, so only the check before each answer keeps its statements fresh. That went by the tables that a plan names, and by the footprint,
which lacks what is watched, what is skipped, and what a cursor has yet to read.

**Fix.** Each way in which a draft reads is now checked. The footprint says which trees it has gained since the last answer. A change puts its watches to the commits since the snapshot,
as it did to those since an anchor. For a new cursor and for `SKIP LOCKED`, any commit to their tables has the transaction run again.

**Cost.** At that level, one more snapshot for each watched change of an open draft. More of them run again, and get 40001 if an earlier answer has changed.

**Test.** `read_committed::no_statement_of_large_work_misses_an_earlier_commit` failed in all its seven cases.

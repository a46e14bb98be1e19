# A fault test of storage could read a stale block

**How it showed.** In seed 1013 one disk lost power, and before any epoch said so the test put its mirror back by 0.2 s. A read then gave an old block.

**Cause.** The test means to swap a disk only when that can be noticed, and judged so by a view that had not yet heard of the restart. With no mirror that has
kept running, only a stamp shows a rollback. The storage manager therefore asks the owner of a database file to be able to redo a write until a stamp has followed
it. Pages, redo and runs do; the test's files have no log, and raised no stamp.

**Fix.** The test was wrong, and is changed. Its faults are the same, but it asks the disks for their boots, and if one has restarted it raises the stamp first, as an owner must.

**Not tried.** Stamping every write of such files would pass the old test, but would leave the trackers of unstamped writes without a test.

**Tests of the real owners** under this pair of faults: `no_page_is_stale_after_both_mirrors_restart_and_one_has_gone_back_a_moment`, and `one_bad_disk`.

# `upgrade` refused after a clean stop

**How it showed.** 20d960c's `up --detach`, at once its `down`, and then `upgrade`: "the log of instance 1 holds commits", in about 3 tries of 8.

**Cause.** The upgrade took a clean stop to leave empty logs. But background work can commit after the last checkpoint, which is also given up after 15 s.

**Fix.** Today's records are a superset of the old. So what was not cut is carried into new rings, as sealed logs that the first start recovers.
All copies must agree on a log's end, and no hedge log may have more. Otherwise only the old release can judge, and the upgrade still refuses.

Two things that would have gone wrong, found by reading:
- Positions from 0. An incremental backup's cursor holds an old position in the same life, and would have skipped new redo. So they begin beyond the old end.
- Seats founded in the upgrade's last epoch. Each would count as changed since the directories were written, so fewer could vouch for those. They are now founded as of epoch 0.

**Tests.** The fixture made by kills now upgrades, and answers as it did after the old release's own recovery. In the simulator it is killed, and loses power, at every write.
With real processes, 12 of 12 clean stops upgraded and were sound; 9 of them had records to carry.

**Cost.** What was not cut is read twice and written once. That was not timed for a large log.

**A stop between the two copies of a write** was still refused, as a review found. Such a last block is now carried, if the other copies soundly deny it and two deny the next.
Rot, a gap or a hedged block at the end is still left to the old release. Test: `a_last_write_that_has_missed_one_copy_is_carried`.

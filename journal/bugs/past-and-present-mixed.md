# A disk that alone was not put back was mixed with the past

**How it showed.** All disks but one were put back from copies, within one epoch. If the remaining one had no vote, the cluster started on all of them. Whether or not it had,
it was taken back if it came later. A resync keeps the newer page, so pages of the time that was given up lay among the old ones.

**Cause.** Only vote disks were told which stamp all disks had reached, and histories were told apart only by their epochs.

**Fix.** Every disk of the group is told. So any one of them shows that the others have gone back, and the cluster waits. An epoch whose voters have restarted notes the highest
stamp that the restarted disks show, if they are of two failure groups. A disk that knows of a higher one from the epoch before is of another history: it stays offline and
untouched, and `status` says so.

**Limit.** Copies that are younger than the last stamp, which comes every 2 s under load, cannot be told from a restart. Then every copy of a log may have lost the same writes.

**Test.** `a_disk_that_alone_was_not_put_back_is_never_mixed_with_the_past` (cluster), which failed before for each of the six disks.

**Cost.** Each stamp writes the header of a disk without a vote twice instead of once. Nobody waits for the second write.

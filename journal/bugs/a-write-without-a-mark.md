# A page was an error although its last write was on a disk

**How it showed.** Seed 722 of `one_bad_disk`, at 8240f5c. A page's owner died between the write and its mark. One copy was then destroyed, and a resync set the other aside.
Nothing vouched for that copy, so the page was XX001.

**Cause.** The mark followed the write, so a disk could hold a version that the witness had never heard of.

**Fix.** The mark comes first. The write's redo is durable before either, and is kept until both have ended, so a recovery can always reach a mark whose write never came.
Whatever a disk holds of a page is now its marked write, or leads to that by the logs, and the mark's checksum tells it from an earlier database's page.
A recovery also tries every copy, and none at all if the logs hold the whole page.

**Rejected.** A second kind of setting aside would not cover a disk that had missed an extent's zeroing. Two marks for each write would double the calls to the control node.

**Tests** (pages, `witness`). `a_write_whose_writer_died_at_once_is_used_although_it_is_set_aside` and `a_mark_whose_write_never_came_loses_nothing`. Both failed before.

**Cost.** The same two steps in the other order. A backup that meets a page between them asks its owner. A scrub that finds a page behind its mark for a quarter of a second
forces a checkpoint before it reports that.

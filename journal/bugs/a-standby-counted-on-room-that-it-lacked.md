# A standby counted on room that it lacked

**Found by** an independent test of the operator's tools.

**How it showed.** With six disks, or after many deletes of rows in runs, a full standby could be neither read nor promoted. On a primary with one larger disk, runs that were kept for a reader made loads fail with 53100.

**Cause.** Free space was the sum over all disks, even where no other disk could mirror it. Tombstones were not counted. And an estimate of the disks' room reserved nothing.

**Fix.** Only space that can be mirrored counts as free. That alone still left two of the scripts failing, since the allocator has rules of its own. So unless room is ample, a standby now grows its file of pages before it shuts readers out.

**Test.** `no_space_counts_as_free_once_the_disks_take_no_more`, `deletes_that_do_not_fit_leave_a_standby_readable`.

**Cost.** Uneven disks count as full sooner. The room for the runs of a load is still only estimated.

# A restore succeeded on disks where no instance could start

**How it showed.** On disks that were only just large enough, the restore exited with 0, and every instance failed for want of room for its log.

**Cause.** The restore estimated the logs, and left out their hedge logs and the headroom that runs bring.

**Fix.** It makes every instance's logs itself, before the data, and leaves a few extents free.

**Test.** `backup_damage::a_restore_that_succeeds_on_the_smallest_disks_can_start`.

**Cost.** The time to make the logs moves from the first start into the restore.

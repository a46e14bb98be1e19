# One damaged manifest stopped all later backups

**How it showed.** After one bit of `manifest-1` had flipped, `backup`, `backups` and `backups --remove 1` all failed.

**Cause.** `Series::read` failed at the first manifest that it could not read.

**Fix.** Such a backup is listed as damaged, and can be removed. Until then no file is freed, since it may name any.

**Test.** `backup_damage::a_damaged_manifest_stops_no_later_backup_and_can_be_removed`.

**Cost.** None.

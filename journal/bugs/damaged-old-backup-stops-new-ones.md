# One damaged manifest stopped all later backups

**How it showed.** After one bit of `manifest-1` had flipped, `backup`, `backups` and `backups --remove 1` all failed.

**Cause.** `Series::read` failed at the first manifest that it could not read.

**Fix.** Such a backup is listed as damaged, and can be removed. Until then no file is freed, since it may name any.

**Test.** `backup_damage::a_damaged_manifest_stops_no_later_backup_and_can_be_removed`.

**Relatives,** which an independent review found. A flipped bit in a manifest's or a draft's format number passed for another release's file, and
still stopped every backup: the checksum is now tested first (`any_flipped_bit_is_damage_and_only_a_sound_file_can_be_of_another_format`).
So did a bad sector in a shared file of runs or pages: such a file is now copied anew, like one that fails its checksum
(`backup_damage::a_shared_file_that_cannot_be_read_stops_no_later_backup`). A manifest that gives a read error is still an error that names it,
since it may be sound, and replacing it would lose a backup.

**Cost.** None.

# A backup succeeded although a run that it shared had rotted

**How it showed.** The backup exited with 0 and could not be restored, and `--keep` then removed the older ones.

**Cause.** A run's file was read back only by the backup that copied it.

**Fix.** Each backup first reads the runs that it will share, and copies again what is damaged, which also mends the earlier backups.
`Series::remove` verifies the latest backup unless that has just been taken.

**Test.** `backup_damage::a_run_that_has_rotted_is_copied_again_and_no_backup_goes_before_that`.

**Cost.** Every backup, and every `backups --keep` or `--remove`, reads the whole latest backup from its directory: at 12 TB, hours.
The cluster is read no more than before.

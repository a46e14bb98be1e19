# Backups ended at once without an instance

**Found by** an independent test of backups.

**How it showed.** `backup` and `archive` failed if no instance served as they started, or not the one named. So did `archive` on a 503.

**Cause.** The first look was outside their retries.

**Fix.** It only warns.

**Test.** `a_backup_and_an_archiver_wait_for_any_instance_to_serve`.

**Cost.** A backup of a cluster that stays down fails after two minutes.

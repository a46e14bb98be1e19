# An archive built on a lost history's backup

**Found by** an independent test of the operator's tools.

**How it showed.** After `sites open` the archive seemed well, but `latest` could not be restored.

**Cause.** A backup counted as a base by the number of its segment, which the new history gave again.

**Fix.** The archiver compares that segment's hash, and takes a new backup if it differs.

**Test.** `an_archive_builds_on_no_backup_of_a_lost_history`.

**Cost.** None.

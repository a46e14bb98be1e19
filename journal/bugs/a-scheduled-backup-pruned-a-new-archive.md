# A scheduled backup pruned a new archive

**Found by** an independent test of the operator's tools. The archiver was first started while `backup --keep 1` ran, and 0 of 100 later commits could be restored.

**Cause.** The running backup had no place in the new stream, yet took the place of the one that the archive built on.

**Mended:** `--keep` spares that base until the next backup. **Cost.** One more backup is kept for so long, also once after an archive has been forgotten.

**Test.** `a_backup_that_began_before_the_archive_does_not_replace_its_base`.

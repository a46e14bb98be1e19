# Pruning a bucket ended a restore

**Found by** an independent test of the stores.

**How it showed.** `backup --keep 1` removed the backup that a restore was reading, which got a 404.

**Cause.** Only directories had a lock for readers.

**Fix.** A reader keeps rewriting an object, and nothing is removed while one does. A reader that may not write is still unprotected: it leaves nothing in the bucket, so nobody can tell it from no reader. It fails with an error, and the later backup is whole.

**Test.** `no_backup_is_removed_from_a_bucket_while_a_command_reads_it`.

**Cost.** After a reader has been killed, the next removal waits 30 s.

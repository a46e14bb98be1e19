# An instance that never had a log broke the archive

**Found by** an independent test of backups, which killed one at its first start. Another test removed one whose lives a switchover had passed over.

**Cause.** A life that its ring did not list was taken for one whose ring had been discarded unread.

**Mended:** from level 5 on, discarding a ring leaves an empty file that names its last log, so the collector need not guess. A backup still guesses, and begins again. **Cost.** A look at the catalog in each tick.

**Test.** `an_instance_that_dies_before_it_has_a_log_breaks_no_archive`.

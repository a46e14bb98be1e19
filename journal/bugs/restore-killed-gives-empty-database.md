# A killed restore gave way to an empty database

**How it showed.** A restore was killed before it had made its bookmark, or after it had deleted it. `format`, and so `up`, then succeeded.

**Cause.** Only the bookmark file said that the disks held a restore.

**Fix.** The epoch record says so, from the very first epoch (`resume_restore`). `format` refuses unless it is given `--discard-restore`.

**Test.** `backup_damage::no_empty_database_takes_the_place_of_a_restore_that_was_cut_short`, which stops a restore at each of its epochs.

**Cost.** Part of format 5 of the epoch record.

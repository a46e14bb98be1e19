# A backup trusted files that nobody had read

A backup reads back each file of a run just after writing it. If it was killed between the two, the next one took the file for a shared one, and read a thirty-second of it.
So a first backup could be called good, and fail its restore. Runs that no finished backup lists are now read in full. Test: `the_runs_that_an_unfinished_backup_left_are_read_in_full`.

Nor could an operator mend rot that `verify-backup` had found: the next 31 backups might share the file again. `backup --read-all` does that. An independent review found both.

# A plain restore left out the archive

**Found by** an independent review of the defaults.

**How it showed.** `conclave restore PATH` gave 1 of 100 acknowledged rows, with one line on stderr and exit code 0. With an unreadable archive it did not even warn.

**Cause.** The default was the bare backup. PostgreSQL's is the whole archive.

**Mend.** Without `--number`, the goal is `latest`, and an archive that cannot be applied to its end is an error which names the two flags that ask for less.
`verify-backup` plans the same route, and also verifies its base if that is an earlier backup.

**Test.** `a_plain_restore_applies_the_whole_archive_or_fails`.

# Changed tests of 0.6.0: backups

- `known_issue_the_latest_moment_of_an_old_copy_of_an_archive_is_an_error` demanded what no program can give: the test before it shows that such a copy has the bytes of a lost cluster's archive.
  The case is now in the fault model. Its successor demands what the runbook rests on: the time that a restore prints lies before the first commit that the copy lacks.

## An independent reading

- The successor is as strict as the amended promise allows: it compares the time that the route claims with one taken before the missing commit.
- The relay of `archive.rs` can now also alter or answer a request. Its earlier users only look, as before.
- **Four tests had been left failing:** `an_encrypted_incremental_backup_of_…_restores_whole` for 0.3.0 to 0.5.0 took a plain restore for one of the backup alone. They now give `--number=2`, with the same recorded answers.
  The tests of those releases' archives now use a plain restore, and that of 0.5.0 also `--to-time=latest`. The same reader made this change.

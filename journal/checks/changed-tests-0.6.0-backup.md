# Changed tests of 0.6.0: backups

- `known_issue_the_latest_moment_of_an_old_copy_of_an_archive_is_an_error` demanded what no program can give: the test before it shows that such a copy has the bytes of a lost cluster's archive.
  The case is now in the fault model. Its successor demands what the runbook rests on: the time that a restore prints lies before the first commit that the copy lacks.

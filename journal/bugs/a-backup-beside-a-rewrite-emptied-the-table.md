# A backup beside a rewrite gave an empty table

**Found by** an independent test of the operator's tools. After `restore --to-time`, and on a new standby, a table had 0 of 40,000 rows, and `check` found all sound.

**Cause.** A new tree gets its first runs by two records: one lists them, and one has its leaf defer to them. The second is not in the change stream. A backup between them had the runs, and nothing ever marked the leaf.

**Mended:** whoever applies the stream first marks each such tree. That also mends the backups that exist. `check` reports a tree with runs and no marks, until its first flush hides that. It costs nothing.

**Test.** `a_backup_between_the_two_records_of_a_new_trees_runs_leads_to_all_its_rows`, `a_check_finds_the_runs_that_an_earlier_releases_restore_has_left_hidden`.

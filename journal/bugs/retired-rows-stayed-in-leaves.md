# Retired rows stayed in leaves

**Found by** an independent test of retention, in two ways. An index on a column that is updated once for each row had 420,554 entries for 40,000 kept rows.
And after disks had been filled and every row retired three times, an empty table refused inserts with 53100 for good.

**Cause.** Only merges dropped retired rows, and only a flush took them there. A tree that removes a quarter of what it adds passes for a queue, and is never flushed. On tight disks no tree is.

**Fix.** A home samples the leaves of its queues once for each settled horizon, and on tight disks those of all aged trees. A flush of just the retired rows makes tombstones of them, as a merge does.
Deleting the rows in transactions was rejected by reasoning: the feed would send those deletes.

**Open.** Disks that are full without any run keep no headroom. That also comes about if inserts outrun the flushes and take the space that retired runs had, as in the third filling of one simulated seed. **So the original case on full disks still shows in its third filling.** Measuring their room was tried: the flush then began, and could not write its tombstones. That was undone.

**Cost.** A queue with a retention column gets runs in the end, and so tombstones. On tight disks each rise of the horizon marks all leaves: an independent test saw 650 MiB written to retire 1,200 rows.
It also found that a flush which could not be written left its marks, so that `DELETE` freed nothing. None begins without room for a run now, and a failure no longer sets off a search of all leaves for tombstones.

**Tests.** `the_retired_entries_of_an_index_whose_column_is_updated_are_freed` and `retiring_all_rows_frees_their_space`. Both failed before. `known_issue_retiring_rows_frees_disks_that_have_no_run`.

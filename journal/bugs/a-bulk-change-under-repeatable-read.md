# Under REPEATABLE READ, large work's `UPDATE` and `DELETE` searched the latest rows

**How it showed.** It was a documented difference. A row that another client had deleted since the first query, or changed so that it failed the condition, was left out with no error.

**Cause.** Such a search is not in the draft's footprint, which is what the anchor is compared with. It is watched by its condition, but only from the draft's own snapshot on.

**Fix.** The new watches also judge the rows that have changed between the anchor and that snapshot. So changes of other rows still do not matter.

**Test** (session). `repeatable_read::a_bulk_change_finds_the_rows_of_the_snapshot_whatever_becomes_of_others` failed before.

**Cost.** One more round for each such statement, and 40001 where PostgreSQL gives it.

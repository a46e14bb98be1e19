# A report got 40001 for large work that was rolled back

**How it showed.** By reading, and then in the test below (P55). A `READ ONLY` transaction began while large work kept readers out of a table, read something else, and then waited for that table.
The work was rolled back, and the report got 40001.

**Cause.** A wait for a hold always ended in a run on a new snapshot, where the earlier answers were different.

**Fix.** The commit of a draft leaves a note for each table that it has held against readers. A report that finds none after its wait runs again on the snapshot that it has, and passes
that hold (`sql/src/execute/bars.rs`).

**Test.** `gaps::a_report_that_has_waited_for_a_table_goes_on_only_if_its_holder_has_not_committed`, which fails without the fix.

**Cost.** One small write for each such table. Tables and names share 65,521 notes, so a commit elsewhere during the wait is very rarely taken for the holder's. The second run reads the earlier
tables again, so a large change to one of those can still end it, and a report that cannot be run again still gets 40001.

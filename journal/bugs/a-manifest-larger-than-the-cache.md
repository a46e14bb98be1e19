# A small statement got 54000, because its table's manifest outgrew the cache

**How it showed.** Seeds 607105 (an `UPDATE`) and 907301 (a `SELECT`) of the simulator, at 4faee0d. Both were replayed at that commit. For ten seconds before,
instances had been failing with the same error to heed a manifest's edits, and to sweep the runs.

**Cause.** Both seeds had a cache of 136 pages, and a table with keys of 900 bytes, so each run's row in the manifest took most of a leaf. Reading a manifest was an ordinary
transaction, whose validation needs all its leaves at once, in half the cache. Past that size an instance could never learn of a flush again, so the table became unreadable
there, and no dead run was ever swept. Removing a dropped table's manifest, in one transaction, had the same limit.

**Fix.** Only the header is validated. Every edit raises its revision, so rows that are read between two readings of the same header belong together (`Transaction::listed_runs`).
A dead manifest is removed 16 rows at a time, the header first.

**Test.** `layered::a_manifest_may_be_larger_than_the_cache`, which failed before.

**Cost.** One more read of a cached row when a manifest is read anew.

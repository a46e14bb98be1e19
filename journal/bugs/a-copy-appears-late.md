# A copy appeared later than its place in history

**How it showed.** Large work creates a table and fills it from a snapshot. Another client changes the source, and is then told that the table does not
exist. The copy commits without that change. No serial order has all three. PostgreSQL does the same at `SERIALIZABLE`. An independent review found its relative:
the old columns of a table that the work alters, or a table that it drops, were shown in the same way.

**Cause.** A draft keeps others from using what it writes by holding tables. A new table has nothing to hold, and a hold did not cover a definition.

**Why somebody has to wait.** Once a commit has changed what the copy has read, the copy is before that commit in history. From then until it ends, "there is no such table" is false,
and "there is one" may become so. So one of three must wait or fail: the writers of the source (against P59), the copy, or whoever looks.

**Fix** (`execute::newcomers`). Such a draft announces itself in the catalog before its snapshot. While there is an announcement, every run notes the names that it misses, those of tables that are held
against readers, and whether it lists relations; a kept plan repeats its lookups. Before its answers leave, it leaves the draft a remark about each, once for all sessions, and goes on.
A draft with no remark about its own names commits as before. Otherwise it catches up. If its source has changed, it runs again with the names barred, and only then does anybody wait.

The review of the first version found, and this one mends:

- `GRANT … ON ALL TABLES`, `DROP SCHEMA`, `DROP ROLE` and lookups by oid were not noted, nor were old definitions.
- A report missed a copy that had been committed and dropped since its snapshot, and was refused for tables that were no copy's. The commit now leaves a note of its names.
- An open transaction learnt of a remark only at its commit, when its count of rows had been shown, so beside a monitor it never committed. It now checks before the answers of a slow step leave.
- Lists of roles, routines and extensions waited too.

**Failed attempts.** Having what was read stand until the commit: beside one writer a copy ran 256 times and got 40001. Barring the names from the first run: every listing would wait for any copy.

**Tests.** `large_work/newcomers.rs`. Its first was an expected failure.

**Cost.** One more change of schema for each such draft, and one for each name that others miss meanwhile, 64 at most; beyond those it counts as listed. While one runs, each transaction copies the head of the catalog.
A copy of a busy table takes twice as long beside a monitor, which waits for the second run, within `lock_timeout` and the hour that any hold may take. So does a driver that reads `pg_type` when it connects, as Active Record does.
That is a known issue: `known_issue_a_listing_does_not_wait_for_the_second_run_of_a_copy`. `pg_stat_activity` does not wait. The catalog's format gains holds on imaginary trees, and the notes.

# A large insert returned no rows when it ran again

**How it showed.** `WITH new AS (INSERT .. RETURNING ..) SELECT count(*)` gave 0 for 800,000 rows, if its transaction
had met a conflict.

**Cause.** A later run takes the patch that an earlier one built. A patch holds the table's entries, and not the rows to
return.

**Fix.** A statement whose rows are wanted keeps no load, and is computed again. The rest of what a kept load skips was
gone through: rights, keys and parents are checked in each run, and checks and settings are part of its recipe.

**Test.** In `crates/sql/tests/simulation/large_work`: `a_large_insert_returns_its_rows_in_every_run`.

**Cost.** Such an insert is sorted again in each run.

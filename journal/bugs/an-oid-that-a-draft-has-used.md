# Large work committed an oid that another table had got meanwhile

**How it showed.** An independent test of changes of schema. Under `FOR ALL TABLES`, large work made and dropped a staging table while another client created one. Every slot stopped for good at that table's first row.
And a stored `'mine'::regclass` named another table, or none.

**Cause.** A draft's new tables are numbered again at its commit, if others have come as far. That was refused only for a published table that was still there. But its change log also named the dropped one, and its rows may hold any.

**Fix.** The catalog notes the greatest oid that has been logged, cast to a `reg…` type, or given as `pg_typeof` or `TG_RELID`. If others may have given that, the draft runs again above them. A listing had that effect already.
Never numbering again would be simpler, but every index build beside a temporary table would run twice.

**What is left.** A slot that has stopped there must be made anew.

**Tests.** `identities::an_oid_that_large_work_has_stored_still_names_its_table_after_the_commit` (session) failed before. `feed::the_staging_table_of_large_work_is_not_taken_for_anothers_new_table` has real processes.

**Cost.** Such work runs twice, or gets 40001 if it is open and has stored the oid.

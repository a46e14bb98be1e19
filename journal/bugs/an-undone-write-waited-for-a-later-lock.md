# An undone write waited for a later lock

**Found by** the tests of savepoints. A replay waited for a table whose write it had rolled back, if it had changed any schema or was large work.

**Cause.** Changes of schema need their tables to themselves, and that exception was made for the whole transaction.

**Fix.** It is made only for the statements that change the schema. It costs nothing.

That exception proved needless too: a replay can repeat an undone `ALTER` beside the table's holder, since none of it is ever committed.

**Left,** as a known issue, with no attempt: a write that a routine's `EXCEPTION` has undone. Only whole statements are known to be undone before they run.
An independent test also found that the commit still waits for that table's open writers, probably since it stays among the draft's targets. No fix was tried.

**Tests.** `losses::a_write_that_was_rolled_back_waits_for_no_later_lock`; `an_undone_change_of_a_tables_schema_waits_for_no_later_lock`, which was a known issue; `no_kind_of_undone_change_of_schema_harms_a_table_that_is_locked_since`.

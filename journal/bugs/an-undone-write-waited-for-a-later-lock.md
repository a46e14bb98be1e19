# An undone write waited for a later lock

**Found by** the tests of savepoints. A replay waited for a table whose write it had rolled back, if it had changed any schema or was large work.

**Cause.** Changes of schema need their tables to themselves, and that exception was made for the whole transaction.

**Fix.** It is made only for the statements that change the schema. It costs nothing.

**Left.** An undone `ALTER` of that very table. Its later statements' answers rest on it, so a replay cannot leave it out.

**Test.** `losses::a_write_that_was_rolled_back_waits_for_no_later_lock`.

# FOR UPDATE locked other rows than it said

**Found by** an independent test of locks.

**How it showed.** `max(k)` over a subquery with `FOR UPDATE` locked one row. `FOR UPDATE` over `FOR SHARE` was dropped. One row of a view, or one fetch of a routine's cursor, locked them all.

**Cause.** The planner moved orders and limits below the step that locks. A view locked its own rows, below its reader's join and limit. And a routine read a cursor ahead unless the routine itself could tell.

**Fix.** No order passes that step. Two clauses are combined, or refused. A plain view or subquery shows its keys to its reader, which locks them as its own. A loop that locks a range is read as a cursor.

**Test.** `written::a_query_locks_the_rows_that_postgresql_locks`.

**Cost.** Such a loop runs its query in batches.

# After a transaction had written a table anew, its locks excluded nobody

**How it showed.** An independent test of changes of schema. After a change of a column's type, `LOCK`, `FOR UPDATE`, `UPDATE`, an inserted key and `TRUNCATE` were answered, and another client got the same lock.

**Cause.** Locks are named after trees, and a table with a fresh tree was taken for one that nobody else can see.

**Fix.** A run keeps the *original* of each table that it redefines. Locks and holds on the table go to that. A lock on a row or a key goes to the original's tree if the key is the same there, and otherwise the table is locked whole.
Always locking it whole would have been simpler. But a large insert into a small table writes it anew unasked, and two such transactions would then have deadlocked.

**Test** (session). `rewritten_tables::its_locks_keep_others_out` failed before.

**Cost.** Others now wait for these locks.

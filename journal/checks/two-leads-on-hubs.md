# Two leads on hubs

**A `COMMIT` that outlasts `statement_timeout`** is no fault. On PostgreSQL 15.18 with a timeout of 0.3 s, a commit waited 1.5 s for the holder of a deferred key, and succeeded:
by itself, prepared, at the end of a whole block, and as that of a single statement. `lock_timeout` and a cancel do end that wait here.

**The test of `LOCK` after `ROLLBACK TO` on a hub passed without its mend,** because no savepoint is ever set on a hub: the transaction goes back to its origin first.
The test now demands that. The mend itself has `readings_are_forgotten_where_no_reader_is_listed`.
A [true fault](../bugs/a-replay-took-back-what-was-undone.md) with the same symptom needed no hub.

# A large move with `WITH` was refused

**How it showed.** `WITH m AS (DELETE FROM src RETURNING *) INSERT INTO dst SELECT id, fee(v) FROM m` of 400,000 rows got 54000,
and had worked before [changes were interleaved](a-change-in-with-ran-ahead.md). So did one with `currval('batch')`, with
`current_database()`, or with a trigger on `UPDATE` of either table.

**Cause.** Any routine, any function of the catalog and any trigger counted as something that could tell the order.

**Fix.** Only these do: a routine that writes, watches a changed table, or uses a sequence or acts on the session; `currval` of a sequence
that the statement may draw from; a call that sets, locks, signals or sleeps; and a trigger on the statement's own event.

**Test.** `a_large_move_is_made_in_bulk_unless_something_could_tell`, which failed before. `written::interleaved` gained cases that must still be interleaved.

**Cost.** The notices of routines that do nothing else may come in another order than PostgreSQL's.

# FOR UPDATE showed an old row

**How it showed.** After a cursor or a long read, `FOR UPDATE` gave an old balance or a finished job, and the transaction
committed. Rows that were locked through `FETCH` or in a procedure were free for others.

**Cause.** Such a transaction had moved to a snapshot, and locking a row did not bring it back. Only plain statements took
places in the rows' queues.

**Fix.** A statement that locks rows leaves the snapshot, and so does taking an advisory lock, unless the transaction is
read-only. A draft cannot leave, so it compares each row that it locks with the latest, and runs again if they differ.
Fetching takes places, and so does a routine that says `FOR UPDATE` in a transaction that stays open.

**Test.** `sql/tests/simulation/sessions.rs`: `a_row_that_is_locked_is_the_latest`, `a_cursor_or_a_procedure_locks_its_rows`,
`the_holder_of_an_advisory_lock_sees_what_the_last_has_committed`.

**Cost.** A long reader that then locks a row runs again, and gets 40001 if what it was shown has changed.

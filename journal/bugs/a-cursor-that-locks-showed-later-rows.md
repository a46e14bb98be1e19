# A cursor that locks showed later rows

**Found by** an independent test of this release's fixes.

**How it showed.** A cursor with `FOR UPDATE` gave a row that had been added, or had come to fit its condition, after it was opened.

**Cause.** It must give the latest values, so it had no [twin](../decisions/670-a-cursors-twin.md).

**Fix** (`replay::candidates`). It keeps the snapshot of its opening too. What lies beneath its locks is run there, as far as is needed, for the keys that it may give.
Any other row is 40001, unless `SKIP LOCKED` can pass over it without an effect.
If the locks are in a subquery, or a condition is volatile, each row is looked up in the snapshot, and one that has changed is 40001.

The same work found that a twin read the latest rows of a table that its transaction had locked since, so that any cursor showed later commits after `LOCK`. It no longer reads outside the transaction.

**Failed attempt.** At first `READ COMMITTED` passed over such rows too, and volatile conditions were left out of the list. An independent test showed three faults, none released.
A job's `claim(id)` was committed though the job was given to nobody; a row whose key had been updated went missing; and a row that had come to fit a volatile condition was given.

**Its other tables.** The same test showed later commits to tables that it reads without a lock: in a join with `FOR UPDATE OF`, a subquery, a branch of a union or a stable routine. No fetch of such a cursor was compared with its opening.
Now each is, like that of any cursor without a twin: what its transaction has read of those tables must be as in the snapshot, or it gets 40001. So a join of a table with itself is refused if a row of it changes, which passed before.
`a_cursor_that_locks_shows_no_later_rows_of_its_other_tables` failed before, with nine queries.

**A growing table.** Once every candidate has been given, a later row cannot be an old one with a new key, and is passed over. `a_cursor_that_locks_passes_over_rows_that_were_added_after_its_last` failed before.

**A limit.** An independent test found that a row was missed whose key had moved beyond the cursor's `LIMIT`. By its keys that is a delete and an insert, so such a cursor is now refused for any change to the rows that it reads.
`a_cursor_that_locks_misses_no_row_whose_new_key_is_beyond_its_limit` was a known issue.

**Left,** as a known issue: those refusals, and that of a row that is added among its own.

**Cost,** not measured. A snapshot for each such cursor that outlasts its request, and a second reading of its rows.
Once a compared table has been written, each fetch compares all that has been read of it so far, so an independent test saw the time grow with the square of the rows.

**Tests.** `cursors::a_cursor_that_locks_gives_no_row_that_has_been_added_or_has_come_to_fit`, and the case with `LOCK` in `no_level_shows_a_cursor_a_row_that_has_come_gone_or_been_written_anew`. Both were seen to fail.

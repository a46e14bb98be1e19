# `NOWAIT` gave an old row as locked

**Found by** an independent test of this release.

**How it showed.** A cursor with `FOR UPDATE NOWAIT` gave a row that another had changed or deleted since an earlier fetch. A test of the fix showed that of large work too.

**Cause.** Making a noted lock real has the row validated again, or compared with the latest in large work. `NOWAIT` takes its lock at once, and did neither. `SKIP LOCKED` reads the row again by itself.

**Fix.** Its lock stays noted too, and so goes the same way as any other.

**Cost.** One more validation for such a fetch.

**Test.** `cursors::a_cursor_that_would_not_wait_gives_no_old_row_as_locked`, which was seen to fail.

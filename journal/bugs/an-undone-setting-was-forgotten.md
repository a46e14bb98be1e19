# An undone setting was forgotten, and a null did not reset one

**How it showed.** After `SET LOCAL app.payer` had ended, `current_setting('app.payer', true)` was null and not empty, so a test of it took the other branch.
`set_config('app.payer', NULL, false)` left the old payer in force.

**Cause.** A rollback put the earlier settings back whole. `set_config` gave up on any null, like other functions.

**Fix.** The names stay, with empty values, while they take under half of a session's room for settings. A null resets, and so does `RESET` in a routine.

**Test.** `written::settings`. Its script differed before.

**Cost.** None.

# `check` called a sound row bad

**Found by** an independent test of the operator's tools.

**How it showed.** A row had passed a `CHECK` under its writer's `DateStyle`. `conclave check` then exited with 1 for ever.

**Cause.** It forgave a condition that depends on settings or the time if that was false, but not if it raised an error. Forgiving one also hid the table's later constraints.

**Fix.** It works out only the immutable conditions.

**Test.** `a_row_is_sound_although_its_check_can_be_worked_out_only_under_its_writers_settings`, which failed before.

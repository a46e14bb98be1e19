# A new column was taken for a missing table or type

**Found by** an independent test of the work on replays. No release has it.

**How it showed.** After `ALTER TABLE … ADD audit`, a report got 40001 for `to_regclass('audit')`. After `ADD type`, it got 40001 for `1::nosuch`.

**Cause.** Any new object or column counted whose name was a word of the message.

**Fix.** Columns count only for a missing column, and a message's first word does not count. A new column of that name in another table still does. It costs nothing.

**Test** (session, `later_requests`). `a_new_column_is_not_taken_for_a_missing_table_or_type`.

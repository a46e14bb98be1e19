# What the sum of writes and the promise of a level had missed

**How it showed.** An independent test of those two fixes found the first five, and a reading the last.

| fault | cause | fix |
|---|---|---|
| Two answered updates of a row traded their values. | A sum has no order. | An update's hash has the values that it replaces. |
| A column was filled with other values of a routine. | What a change of schema writes was left out. | It counts, unless it follows from the row alone. |
| `READ COMMITTED` got 40001 beside changes of other tables. | A conflict while it read the catalog anew had the whole transaction run again. | It only reads that again. |
| It was told that a new table does not exist. | A statement counted only once it was bound, and the schema's version was checked only with new reads. | Each statement counts, and has that checked. |
| A cursor's volatile function read old rows. | No fetch counted. | Such a function's statements do. |
| In one message with `BEGIN READ ONLY`, it read one snapshot. | That mode asked for one at any level. | Not at this one. |

**Tests** (session). `answered_writes::so_do_the_order_of_updates_and_what_a_routine_fills_a_column_with`; in `read_committed`, `changes_of_other_tables_fail_no_statement`, `a_statement_on_an_old_snapshot_finds_new_tables`
and `a_statement_in_one_message_with_begin_sees_what_was_committed_in_between`. Only the last was run before the fix, and failed.

**Cost.** An open bulk update also gets 40001 if another has changed a value that it overwrites.

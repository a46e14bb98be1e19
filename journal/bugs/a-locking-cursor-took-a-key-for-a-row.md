# A cursor that locks took a key for a row

**How it showed.** Between two fetches of a cursor with `FOR UPDATE`, row 5 got the key 6 and a new row got the key 5. The cursor gave the new row, and never the old one.
It also gave a row that had been deleted and inserted again, and missed one whose new key lay behind it.

**Cause.** Its candidates are known by their keys, and nothing told an update from a delete and an insert.

**Fix.** A commit tells open snapshots which keys its rows have left (decision 880). Each fetch ends by asking for the rows that it has given, and for the candidates that it has passed.

**Tests.** session `cursors::a_cursor_that_locks_takes_no_row_for_another_that_had_its_key`, and `…_follows_its_rows_beside_keys_that_others_leave`.

# `RETURNING currval(…)` gave the last value for every row

**How it showed.** An insert of three rows with a serial key and `RETURNING currval(…)` gave 3 3 3, and PostgreSQL gives 1 2 3.
So did `lastval`, a routine that calls either, and `current_setting` after a `set_config`; also in `ON CONFLICT`.

**Cause.** All rows are worked out before the first is changed, unless something could tell. The session's state was not among those things.

**Fix.** `session_shows_order` has such a statement change each row as it comes.

**Test.** `written::interleaved`. The same statements differed from PostgreSQL before.

**Cost.** They are never made in bulk.

# Triggers were seen, or tested, at the wrong moment

**How it showed.** In an independent review, an insert of three entries gave each the same opening balance, and an overdraft guard let the
balance reach -80. A deferred check with a `WHEN` was skipped. `NEW := row` stored -1.005 in a positive domain. Statement triggers fired
once for each parent of a cascade, and a `TRUNCATE` of two tables left an orphan.

**Cause and fix.**
- All rows were worked out before any `BEFORE` trigger ran. Now each is changed before the next is worked out, if the statement calls a
  function and something runs for each row (`Modify::is_interleaved`). That also covers a volatile routine in `RETURNING` or `ON CONFLICT`.
  A statement whose table has triggers reads as of its start, so its subqueries do not see what they do.
- `WHEN` was compiled into the trigger's function. It is a routine of its own now, called as the row changes, with the statement's rights.
- A field that a `BEFORE` trigger has changed is fitted to its column's domain. Cascades now round before they check, too.
- A statement trigger fires once for each statement and event, and also for a cascade that finds no rows.
- `TRUNCATE` fires all `BEFORE` triggers, empties all the tables, and then fires all `AFTER` triggers.

Changing a table for whose triggers rows are waiting is refused by the fixes to changes of schema.

**Test.** `written::trigger_moments`, against PostgreSQL.

**Cost.** A many-row insert that has both a function or a serial column and a `BEFORE` trigger no longer fetches its pages in waves.

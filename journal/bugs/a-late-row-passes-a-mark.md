# A late row was filled beyond a mark that its draft had taken

**How it showed.** In an attack on [the fix for late rows](late-rows-judged-by-a-later-state.md). A transaction adds a serial column to a large table, and
stores `currval` as the last number that it has given. Another client inserts a row before the commit. That row got 301, and the mark said 300.
The same went for `lastval`, for a later `nextval` of a sequence that was there before, and for a column filled by `clock_timestamp()`.

**Cause.** A late row comes before the whole draft, but is filled at the commit. That fix covered only draws and looks at the draft's own sequences.

**Fix.** Any later use of a sequence that the filler may draw from, `currval` included, counts the table's late rows against the draft. So does a reading of the
clock, if the filler reads it. Those are all the values that tell of their moment (`Source::is_ordered`).

**Test.** `large_work::late_rows::a_late_row_is_not_filled_beyond_a_mark_that_the_draft_has_taken`. All four of its cases fail without the fix.

**Cost.** Such a transaction runs again, with its tables held, if others have changed that table meanwhile.

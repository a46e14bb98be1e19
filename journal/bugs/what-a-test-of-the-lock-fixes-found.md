# What a test of the fixes for locks and sequences found

**Who found them.** An independent test of those fixes, on real processes. Five of the eight were new. All take plain use.

| how it showed | cause | what was done |
|---|---|---|
| A load with one serial row and a later `setval` got 40001, or ran nine times as long. | A default's draw began a reservation. | Undone. The manual had promised only a call of `nextval`, and PostgreSQL guards neither. A payment reads the clock once less. Test: `a_defaults_draw_does_not_make_a_later_setval_a_reservation`. |
| A write read a cursor over a set-returning function to its end: 12 s, or 53200. | Such a cursor counted as one that may be read ahead. | Undone for transactions that may write. Their 40001 is a known issue again. |
| The eleventh `LOCK` that an exception undid got 40001. | Each costs a run, which seems to count as lost. | Undone. That the lock lasts to the end is a known issue again. |
| A look at `last_value` between `nextval` and `setval` left the block unguarded. 0.6.0 has this too. | The look replaced the draw. | It no longer does. It is a case of `a_block_is_nobody_elses_whatever_is_stored_between_the_two_calls`. |
| A row lock after a copy, and a fee run beside new accounts, got 40001. | The check lists trees and not ranges, and a growing table has late locks in every run. | Open. The fix stays, since a wrong total was worse. |
| A closing that locks 65 rows of the table that it sums, or one that rolls back, still misses the last holders. 0.6.0 has this too. | The check leaves out a table with many locks, runs only before a commit or an open end, and trusts a table that was to be changed. | Open. The rollback has a test. Two attempts to show the 65 rows in the simulator passed, so only real processes have shown that. |

The last two show that checking afterwards leaves ever narrower bugs. [They have since been mended](a-long-query-missed-a-locks-last-holders.md) by another design.

The tests of the three undone parts were changed to match: two lost their case with a default, and two cases are now expected to fail. So a `setval` to a value that a default has drawn can set the sequence back over others' draws, as in PostgreSQL and in 0.6.0.

**A second test** found two more, which have [since been mended](a-default-dropped-a-reservation.md). A default's draw between `nextval` and `setval` drops the reservation, as in 0.6.0. And since a look no longer replaces a draw, `setval` to beyond `last_value` gets 40001 if another session has drawn since this one's `nextval`.

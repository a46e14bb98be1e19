# A snapshot or a cursor showed a later commit in the transaction's own row

**Found by** an independent test that checked a record of clients' requests. 0.5.0 has it too.

**How it showed.** With `defer_updates`, a transaction took 100 from 1000, and another deposited 50. The first then read 950 at `REPEATABLE READ`, or through a cursor that was open before the deposit.

**Cause.** A replay works the row out again from the latest one, and own writes are never compared with an anchor. A bulk `UPDATE` does the same with no setting, for the columns that it leaves alone.
Reading found a third way: a whole transaction whose first answers left early set no anchor.

**Fix.** Nothing is deferred with one snapshot or beside an open cursor. While there is an anchor or a cursor, a replay must write the same whole rows, unless only the commit follows.
Answers that leave early set the anchor if another statement follows.

**What was left,** and [has been mended since](small-faults-of-cursors-locks-and-sequences.md). An independent test saw a long `FETCH` stream rows that differed from its opening's before it got 40001, after another instance's death. A fetch is compared with its twin only at its end. That has not been reproduced or attempted.

**Cost.** `defer_updates` gains nothing at those levels. An open transaction hashes each updated row once more.

**Tests** (session, `later_commits`). `no_update_is_deferred_beside_a_snapshot_or_a_cursor`, `own_rows_that_are_worked_out_again_show_no_later_commit`, `nor_does_a_snapshot_whose_first_answers_have_left_early`.

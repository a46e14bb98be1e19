# Cursors that lock starved until the upgrade was finalized

**Found by** an independent test of upgrades.

**How it showed.** At level 5 a cursor with `FOR UPDATE` got 40001 if anybody had updated a row that it had yet to reach: 20 times of 20.

**Cause.** It took every written row for replaced, since a member of 0.5.0 notes no departures. It asked for the cluster's level, although the notes are only in the members' memory.

**Fix.** It trusts the notes if every member of its snapshot's view runs a later release, and nobody has joined since.

**Test.** `levels::a_cursor_that_locks_outlives_an_update_once_no_instance_runs_the_old_release`.

**Cost.** None. While an instance runs 0.5.0, or after one has joined at level 5, such a cursor still gets 40001.

# A replay took back what `ROLLBACK TO` had let go

**Found by** a test of savepoints that hung, and then shown on real processes.

**How it showed.** A transaction read or locked a table after a savepoint, and went back. Others could lock the table, until its next statement had it run again. From then on their `LOCK` waited for its end.

**Causes.** The replay listed it as a reader once more, and a replayed `ROLLBACK TO` forgets no readings, since later ones have been answered.
And large work keeps other large work out of the tables that its last run has changed, of which the undone `LOCK` was one.

**Fix.** An undone statement lists no reader, and a draft knows which of its changes have been rolled back. It costs nothing.

**Left,** as a known issue, with no attempt. After four runs large work holds every table that it changes, and keeps that hold for an undone change.
An independent test found that a later `LOCK` also takes back the hold on a table that has been written outside the savepoint.

**Test.** `losses::what_was_rolled_back_holds_up_no_lock_after_a_replay`. Its case with `LOCK` was seen to fail; the reading was seen to fail on real processes.

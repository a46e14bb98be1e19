# Large work that read a busy table and changed a view got 40001

**How it showed.** `CREATE TABLE u AS SELECT … FROM busy; CREATE OR REPLACE VIEW …` ran 256 times beside one writer, and failed. So did a new routine or role.

**Cause.** Nothing keeps others from using the old view, so what was read must stand until the commit. But those tables were held only for the last round, which was never reached.

**Fix.** An administrator's draft that has lost such a run, of 3 s at most, holds what it reads for the next (`still_sources`). Any other gives up after eight runs, and says to use `LOCK`.

**Still open** for longer runs. Holding the tables then would stop payments for as long as a copy takes, unasked and against P59. Holding the view's name has the
[same cost as for a new table](bug-a-copy-appears-late.md).

**Tests.** `a_short_copy_of_a_busy_table_may_change_a_view_a_routine_or_a_role`, whose first case was an expected failure; `known_issue_a_long_copy_of_a_busy_table_cannot_also_replace_a_view`.

**Cost.** The writers of those tables wait for one such run.

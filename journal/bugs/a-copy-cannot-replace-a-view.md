# Large work that reads a busy table and changes a view gets 40001 (open)

**How it shows.** `CREATE TABLE u AS SELECT … FROM busy; CREATE OR REPLACE VIEW …` ran 256 times beside one writer, and failed. So does a new routine or role.

**Cause.** Nothing keeps others from using the old view, so what was read must stand until the commit. But those tables are held only for the last round, which is never reached.

**Failed attempt.** An administrator's draft that had lost such a run, of 3 s at most, held what it read for the next. It then committed. But the writers of a table that it only read waited
for that whole run, unasked, which P59 forbids. An independent review had it undone: a refusal that says what to do is the lesser fault.
Holding the view's name instead would keep its readers out of the tables beneath it for as long.

**What is left of it.** The draft gives up after eight runs, not 256, and says to use `LOCK`.

**Tests.** `known_issue_a_copy_of_a_busy_table_cannot_also_replace_a_view`; and `a_copy_that_also_replaces_a_view_keeps_no_writer_of_its_source_waiting`, which fails with the attempt.

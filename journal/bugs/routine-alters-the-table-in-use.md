# A routine altered the table that its caller was using

**How it showed.** A default's function dropped a column during `ADD COLUMN`, which then wrote the old definition back, with an
index whose tree was gone. A row that it inserted vanished. An `AFTER` trigger added a column to its own table, and the next
row's firing aborted the instance.

**Cause.** Neither counted as a statement that is in the middle of a table.

**Fix.** A routine in a default or a `USING` of `ALTER TABLE` may not change the schema (0A000), nor write to the table that is being
written anew (55006). While triggers are being fired, deferred or not, the tables of all the rows that wait for them may
not be altered, truncated or dropped (55006, as in PostgreSQL). `DROP TABLE`, and a column that goes with its type, now heed pending triggers too.

**Tests.** The end of `cases/meanings.sql`, and `identities::a_default_may_not_write_to_the_table_that_is_written_anew_for_it`.

**Cost.** None that can be measured.

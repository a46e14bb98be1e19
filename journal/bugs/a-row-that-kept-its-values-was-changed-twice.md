# A row that kept its values was changed twice

**How it showed.** `WITH d AS (DELETE FROM due) UPDATE due SET state = 'kept' WHERE n = 2` deleted row 2 if its state was `kept`
already, where PostgreSQL keeps it. Two updates of such a row both counted and returned it, and fired its triggers twice.
Random statements with changes in `WITH` found it, in one of fifty.

**Cause.** A second change of a row in one statement is refused, but the first was noticed only by comparing values.

**Fix.** `verify_unwritten` asks the transaction whether it has written the key since the statement began. That holds for
triggers, functions and `ON CONFLICT` too.

**A relative.** A query with `FOR UPDATE` evaluated a subquery over a change in `WITH` after its lock, and so gave a row that the change had deleted.

**Test.** `written::interleaved`, which failed before.

**Cost.** These statements now get 0A000, as they did whenever the values differed.

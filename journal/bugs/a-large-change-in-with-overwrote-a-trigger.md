# A large change in `WITH` overwrote what a trigger had written

**How it showed.** `WITH u AS (UPDATE big SET bal = bal + 1 WHERE id > 0) INSERT INTO other VALUES (1)`, where a `BEFORE` trigger of `other` adds 50 to a row of `big`.
With 120,000 rows the 50 were lost, and an index of `big` kept an entry for them. With ten rows the statement is refused, as in PostgreSQL.
An attack on [the fix for rows that are changed twice](a-row-that-kept-its-values-was-changed-twice.md) found it.

**Cause.** A change whose rows nobody reads runs last, on the rows as they were when the statement began. A patch does not check that they still are. It was
ruled out if the statement used the table twice or called a routine that writes, but not for the trigger of another part.

**Fix.** No `UPDATE` or `DELETE` is a patch if a part of its statement has a trigger and the transaction has written its table (`may_follow_a_trigger`).

**Test.** `large_work::shortcuts::a_large_change_in_with_overwrites_nothing_that_a_trigger_has_written`. Its statements were seen to go wrong on the old program.

**Cost.** Such a change goes row by row, and has the limits of an ordinary transaction.

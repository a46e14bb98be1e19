# A cursor is compared with a twin on the snapshot of its opening

**Problem.** A writer's cursor reads the latest rows, and a replay opens any cursor anew. That is serializable, but [its client sees later commits](../bugs/cursors-showed-later-commits.md).
A transaction that commits now cannot also have read an older row. So where the two differ, only 40001 is right. The question is how seldom that can be.

| option | verdict |
|---|---|
| Read it to its end when it is opened | Ten rows of a huge table would cost the table. Used only where all rows exist anyway: held cursors, `RETURNING`, a volatile function in `FROM`. Their hashes join the sum of writes. |
| Compare its reads with a snapshot, as `REPEATABLE READ` does | `SELECT id FROM accounts` would fail whenever a balance changed. Not built. |
| Give the old rows, and check at the commit | A transaction that never commits would have had answers of no serial order. Not built. |
| Run the query again on that snapshot, and compare the fetched rows | **Chosen.** It fails only if the client would see the difference, and runs only once somebody has written to its tables. |

In `READ COMMITTED` the twin takes the cursor's place, so a cursor that was opened after a write no longer gets 40001 there.
A volatile output is not worked out twice: its inputs are compared. A query with a volatile condition has no twin, nor has one whose volatile output reads rows. What its transaction has read of its tables, and its stable routines', is compared instead. After a new index any commit to those fails it.
An independent test found that the first version missed those routines and outputs, and failed for any commit or index.

**Cost,** not measured. A writer that leaves a cursor unfinished opens a snapshot, and gets 40001 at a fetch if an instance has died since. A query that has given its only row opens none, so asyncpg's `fetchrow` by a key pays nothing.

Moving every reader with an unfinished portal to a snapshot was tried: `fetchrow` then froze a payment's transaction. So a short query under a row limit has a twin even in a reader.

**Since then,** [a cursor that locks](../bugs/a-cursor-that-locks-showed-later-rows.md) has been given an opening too, and [neither a volatile condition nor a death](../bugs/refusals-without-a-conflict.md) need fail one.

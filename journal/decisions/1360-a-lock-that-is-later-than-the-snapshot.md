# 1360. A lock that is later than the snapshot

**Problem.** A bulk transaction may take its place in history at its snapshot. It got its row locks later, and drew after holders whose commits it had not seen ([the bug](../bugs/closing-missed-earlier-entries.md)).

**Wrong guess.** Locks outlive an attempt, so the run under the table lock seemed to have the row from the run before. The counts of retries showed one conflict and one table lock for each closing.
A run without table locks ends at the first changed row that it scans, long before its draw, so it had never taken the lock.

**Options.** None was timed.

| option | verdict |
|---|---|
| Run again at each new lock, as for an advisory lock. | A job that locks row after row would run once for each. |
| Always catch up at the commit. | A summary of a busy table would never commit. |
| Find out whether another has held the lock since the snapshot. | A whole transaction leaves no trace of its locks. |
| Check what was read after the lock once the lock is held, and else run again with it. | Chosen. |

**How** (`execute/src/locks/late.rs`). Only the locks of queries count, and only in tables that the transaction does not change. So new keys, changed rows and the parents of new rows cost nothing.
Reads from before the first lock need not stand, so a copy of a busy table may still be followed by a lock. A run that ends to lock its table first takes its few rows, so the closing has no more runs than before.

**Bounds.** A query that locks all rows of a growing table finds new ones in each run. Changes of that table itself therefore count only in the first such run, and only with at most 64 locks.
After three lost runs a transaction that has drawn gets 40001. One that has not drawn is serializable at its snapshot, so it goes on. It also does if it has many locks, cannot run again, or has streamed answers.

**Left.** The lock that a foreign key takes on a parent is not treated as a way of taking turns. A transaction that names `REPEATABLE READ` keeps its snapshot, as in PostgreSQL.

# 1430. A run takes its row locks first

**Problem.** [1360](1360-a-lock-that-is-later-than-the-snapshot.md) checked late locks afterwards, and needed an exception for each job that the check could never pass.
Each exception was [a wrong answer](../bugs/a-long-query-missed-a-locks-last-holders.md), and two jobs that had none got 40001.

**The rule.** A statement that follows a row lock sees the commits of its earlier holders. It is kept in `execute/src/locks/late.rs`, at two points: where a statement begins, and where answers leave or a run takes its place at its snapshot.

| | before | now |
|---|---|---|
| which locks | those of queries, in tables that are not changed | every row lock, unless nobody has been able to read that row since the snapshot |
| which reads | whole trees, from the first lock on | ranges and watched conditions, from the first statement that follows a late lock |
| when | before a commit or an open end | also before an error or a rollback |
| the next run | had the locks if it had come as far as taking them | takes them before its snapshot |
| new rows in each run | 40001, or an old total | the table is closed to other lockers |

Going by statements is what removed the exceptions. The locking query's own scan is no longer "after" its locks, as in PostgreSQL, whose statement has one snapshot.

**Closing a table** is `EXCLUSIVE` at its lock master, and no change of the catalog. The first such run ends as soon as it knows its rows. The second takes them, and opens the table when it finds that it asks for no others.
Only a job that then asks for more keeps it closed for a whole run.

**Wrong guess:** that taking locks first would make the check needless. A run cannot know that it will ask for the same rows. And an interactive transaction may lock a row after its snapshot has been answered from, so no run can follow.

| not chosen | why |
|---|---|
| Run again at each late lock. | A loop over rows would run once for each. |
| Have the master tell whether a row was locked since the snapshot. | It would spare the runs in which nobody held the lock. But whole transactions leave no trace, and a slot's count of endings rises with every payment that hashes there. |
| A lock on all rows of a table in one mode. | It would let inserts pass while a table is closed. Every commit would have to look at it. |

**Left.** A foreign key's lock counts if the run has waited, or if it has at most 64 and one more run cannot be seen. Otherwise every statement run of a growing ledger would close the accounts.
So such a job can be ordered before a holder of `FOR UPDATE` that it never met. The manual says so.
An interactive transaction that locks a row after a long query, and then reads rows that have changed since, gets 40001 even if nobody held that lock.

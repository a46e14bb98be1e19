# Locks that were not taken, kept or blamed

An independent review found these by reading, and by running the same interleavings on PostgreSQL 15. Each test is in
`session/tests/simulation` (`row_locks`, `lock_faults`), and failed before its fix.

| what happened | cause | fix |
|---|---|---|
| `ON CONFLICT DO NOTHING` dropped a row, and a plain insert got 23505, while another was deleting that key or changing it. PostgreSQL waits, and inserts. A job that is queued again while its worker deletes it was lost so. | Only inserters locked keys. | A key has three modes: added, removed, and found. Finding waits only for removing, so a mere `FOR UPDATE` still delays no such insert. |
| Deleting a parent got 23503 while another was deleting its last child. | The same. | The child that is found is waited for. |
| Payments waited without end behind a session that had a row, and waited for an advisory key. Any role could do that with two sessions. | A hub keeps a forwarded transaction's locks until it answers, and dropped the blame for sessions that were not its own. | The hub sends the sum to the origin. |
| A batch committed after the next holder had got its session's advisory lock. | The guard for commits in doubt needs a locker, and a batch made none. | It makes one, as other forwarded work does. |
| A table was swapped by `RENAME` under `FOR UPDATE`, and a second client got the same row. | Only dropping a tree waited for its lockers. | Renaming does too. |
| A row whose `BEFORE` trigger called the change off was not locked, and the trigger's draws lay outside the lock. | The lock was noted with the write. | It is noted before the trigger. |
| One who had waited for a key committed a value that it had drawn before the holder's. | Keys order no draws. | After such a wait it runs again. A narrower case is a known issue: ending it would take a master for every table that payments insert into. |
| An upload into a small table waited for every open writer, and all new lockers waited behind it. | It gave the table a new tree. | It is a patch if the table has other lockers, or if its role may only insert. |

In `READ COMMITTED`, a cursor of a transaction that had written showed one half of a transfer: each `FETCH` forgot what the last had read.
That was seen with real processes. Reads are now kept while a cursor is unfinished (`read_committed::a_cursor_shows_no_half_of_a_transfer`).

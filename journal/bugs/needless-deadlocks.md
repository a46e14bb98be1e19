# 40P01 where PostgreSQL has no deadlock

**How it showed.** Clients that all took rows and advisory locks in one order got 40P01. So did one that waited for a lock which
its holder had unlocked just before a wait of its own, and the holder of a row after another had locked its table and wanted the row.

**Cause.** A waiter had things that it would not have had in PostgreSQL: rows and locks of a lost run; a lock that it had unlocked;
a row of a table whose `LOCK` had not waited for it; and an advisory lock before the rows that it had updated earlier, whose places
are deferred. And a cycle counted after 0.3 s, before the other waiter had had its first chance, at 0.8 s, to let go.

**Fix.** Changed rows are queued for before an advisory lock. After 0.3 s of any wait, also for a row, a session releases the locks
that its run does not claim. One that finds itself in a cycle passes on the rows that only lost runs have queued for, and those of the
table that it waits for. A cycle is a deadlock only once it has lasted for 0.8 s (`execute/waiting.rs`).

K25, a false 40P01 when a hold lingers: since deadlocks are found from who waits for whom, a hold counts as a session's only while
that names its token. It still did so after `COMMIT; BEGIN` in one message, and now stops at the end of each transaction. That is
by reading: a removal lingers only while the catalog is blocked, and then the waiter does not look.

**Test.** In `sql/tests/simulation/waits.rs`, each seen to fail: `clients_that_keep_to_one_order_of_rows_and_locks_meet_no_deadlock`,
`a_lock_that_is_unlocked_before_a_wait_is_in_no_deadlock` and `a_lock_that_overtakes_the_holder_of_a_row_is_no_deadlock`. In the last the
locker now commits: `LOCK` still does not wait for the row's holder, who goes on after it. With the detection taken out,
`a_deadlock_of_any_locks_ends_one_transaction_within_two_seconds` fails.

**Cost.** Waiters begin their surveys after 0.3 s, not 0.8. A deadlock is found after about 1.2 s, as before. The queues have a new message.

# A migration repeated its deadlock over rows

**Found by** an independent record of clients under load.

**How it showed.** A whole transaction updated a table, and then swapped it for a copy. Beside whole payments it got 40P01, or ran again until its session was ended with 25P03. Payments fell to an eighth meanwhile. It is in 0.4.1 too.

**Cause.** Payments queued for its rows with a lock on the table, so its `DROP` closed a cycle. It gave way, and the next run took the same locks in the same order.

**Fix.** A transaction remembers the locks on tables that it was asking for in a deadlock. Its next runs take those before any row.

**Test.** `a_migration_that_locks_rows_before_their_table_gets_past_whole_writers`, which failed in all six seeds before.

**Cost.** Writers of that table wait for the whole of such a rerun.

**Open.** An independent test of the fix found that `SKIP LOCKED`, or swapping two tables, still repeats the deadlock.

# A migration repeated its deadlock over rows

**Found by** an independent record of clients under load.

**How it showed.** A whole transaction updated a table, and then swapped it for a copy. Beside whole payments it got 40P01, or ran again until its session was ended with 25P03. Payments fell to an eighth meanwhile. It is in 0.4.1 too.

**Cause.** Payments queued for its rows with a lock on the table, so its `DROP` closed a cycle. It gave way, and the next run took the same locks in the same order.

**Fix.** A transaction remembers the locks on tables that it was asking for in a deadlock. Its next runs take those before any row.

**Test.** `a_migration_that_locks_rows_before_their_table_gets_past_whole_writers`, which failed in all six seeds before.

**Cost.** Writers of that table wait for the whole of such a rerun.

**Two more ways,** which an independent test of the fix found. With `SKIP LOCKED` it only tried its rows, and so did not take those tables first; now it does.
With two tables it kept the writers out of the second, and then waited for their rows in the first. A table whose rows close such a further cycle is now locked whole, before the others.
`a_migration_that_skips_locked_rows_gets_past_whole_writers` failed in three seeds of six before, and `a_migration_of_two_tables_gets_past_whole_writers_of_the_other_order` in five.

**Open,** with no attempt. An independent test found that the migration of two tables is still ended with 25P03 if the payments are open transactions.

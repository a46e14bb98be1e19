# `LOCK` outlasted its savepoint, and its commit failed a report

**How it showed.** After `CREATE TABLE …; SAVEPOINT s; LOCK t; ROLLBACK TO s` the writers of `t` went on waiting. And beside a
loop of `LOCK t; INSERT INTO t SELECT … FROM u; COMMIT`, a `READ ONLY` transaction got 40001 when it came to read `t`.

**Cause.** A transaction that had built any tree kept all its holds, since a load may rest on one. And the last moment of such a
commit keeps readers out of `t`. A snapshot from that moment can never read it, so the report had to begin again on a later one.

**Fix.** A kept load names its table, and only a table that is loaded, emptied or written anew stays held. A transaction that stays
open on a snapshot, and finds such a hold in its catalog, waits for that to end and takes another before it has read anything
(`execute/bars.rs`).

**Test.** `waits::a_transaction_that_has_made_a_table_gives_up_a_lock_that_it_rolls_back` and
`waits::the_commit_of_a_lock_fails_no_read_only_transaction`; both were known issues.

**Cost.** A report may begin up to 0.5 s later, once for each long hold and instance. One that begins during a longer hold which
keeps readers out, and later reads that table, can still get 40001. A migration runs again after it has rolled back a `LOCK`.

# Waiting for a table ended a session

**Found by** an independent record of clients. A payment had an account, waited for an administrator's `LOCK` or advisory lock, and got 25P03 after 3 s.

**Cause.** Only a wait for a row, at the session's own instance, excused a holder.

**Fix.** Any wait for a lock does, on a hub too. It does not for a row that a routine has lent to a role: anybody can arrange to wait for an advisory lock.
One who may change the row could as well lock its table, and gains nothing.
To pass the blame on to the table's holder would end migrations, so that was not built.

**Cost.** Payments behind such a holder wait as long as it does, as in PostgreSQL.

**Tests.** `row_locks::a_holder_that_waits_for_a_table_or_an_advisory_lock_keeps_its_session`.
The audit had excused 25P03 for any request of 0.25 s. It now wants 3 s unless the client dawdles, and 15 s of others' waits meanwhile.

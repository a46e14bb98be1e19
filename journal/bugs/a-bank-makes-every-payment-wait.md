# A bank made every payment of an account wait

**How it showed.** In an independent review a bank paid into the busiest account, and then named a table that it may not read.
5,000 payments in ten seconds became 18.

**Cause.** A transaction queues for the rows that it has changed when it next reads. That came before the check of privileges, and
included rows that a routine had changed for it. Any table or function that it may use did as well.

**Fix.** The rights are checked first. And a row of a table that the session's role may neither update nor delete from is queued
for only by the commit (`defer_place_to_commit`).

**Test.** `rights::a_role_gets_no_place_in_the_queue_of_a_row_that_it_may_not_lock`.

**Cost.** Such a role, if it reads a busy row after a routine has changed it, may get 40001 where it used to wait.

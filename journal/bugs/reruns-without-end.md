# A transaction was run again without end, and beyond its timeout

**How it showed.** The audit's `CREATE TABLE` and load of 80,000 rows had no answer after 140 s, while others made temporary tables. And a message under a
`statement_timeout` of 8 s ran for 30.

**Cause.** A confirmation was taken for progress, and reset the count of conflicts on which all measures and the limit rest. But a bulk load confirms its reads before it
begins, and so do a signal and the taking of an advisory lock. Each run also had a timeout of its own.

**Fix.**

- Those three confirm without forgetting. A transaction that has loaded in bulk becomes a draft at its second conflict, and a draft does not lose to others' new tables.
- Whatever the cause, a request that has lost 1,024 runs gets 40001 (`execute::spending`). One that meets another hold in each run needs that.
- The time of all runs of a statement adds up, the commit's being the last statement's. A replay of what has been answered is still free.

**A relative.** A transaction that rolls back a `LOCK` runs again without it. If that very request made it too large to keep, its steps were dropped, and
it got 40001 with nobody else connected. They are now kept for that one run.

**Tests.** `stalls::a_new_table_is_loaded_while_others_are_created` in `conclave-instance`, and `large_work::reruns` in `conclave-sql`. All were seen to fail, but for
`each_statement_has_a_timeout_of_its_own`, which guards against too much, and the test of the last resort, whose log shows its 1,024 runs.

**Cost.** A statement that fits its timeout only once now gets 57014 if it has to run twice.

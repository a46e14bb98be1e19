# A `LOCK` used up the timeout of an earlier statement

**How it showed.** With `statement_timeout = 3000` and nobody else connected, the message `SELECT pg_sleep(2); LOCK t` got 57014. So did one with `CREATE INDEX`,
or with `setval` and `nextval` in a block. An independent review found it.

**Cause.** Since c334969 all runs of a statement share its timeout. That also counted the runs that a later statement asks for, to take a hold, to become
a draft or to carry out a `setval`.

**Fix.** When a step ends the run by its own doing, what the other steps have spent is forgiven (`Spending::forgive_other_steps`). That step keeps its own
account, and a run that is lost to a conflict is charged as before.

**Test.** `large_work::reruns::a_rerun_that_a_statement_asks_for_costs_earlier_ones_nothing`, seen to fail first.

**Cost.** A message can take an earlier statement's timeout once more for each such run. The bound of 1,024 runs still holds.

# A role could hold a table for 30 s, and most of the time; an honest slow routine could not commit

**How it showed.** A role that might only insert slept under its hold for 30 s. Any role rested only on the instance where it had held,
and an inserter only after 2 s, so two instances or shorter holds kept writers out most of the time. Yet a `SECURITY DEFINER` routine that
took 3 s on busy rows got 57P01 at every try.

**Cause.** One clock measured both the time that the role can spend as it likes, and the work that it was granted.

**Fix.** The first is limited to 2 s for every role that may not change the table's rows. A role is *excused*, up to 30 s, for one call of each routine
whose owner could hold the tables, and for the last round of its own inserts; but not while its other sessions make it wait. An inserter keeps its 30 s while
only plain queries or other large work wait, as a summary of busy tables needs. Every hold under which its statements ran earns a rest, and all members
are asked for that. A second run under such a hold does not sleep again, unless it has read the clock and so could tell.

Rejected: excusing all time in routines, since a loop of `settle` is nothing else; and 2 s against readers too, which would end honest summaries.

**Tests.** In `large_work::holds`: the two former known issues, `a_slow_routine_of_a_role_commits_beside_payments`, `a_role_rests_after_its_holds_on_all_instances`,
and two that guard against excusing too much or too little. `a_role_that_may_only_insert_cannot_sleep_on_a_table` now allows a payment 4 s, not 40.

**Cost.** Each overseen hold asks every member one question, and waits 0.5 s for one that is silent. An inserter's run of over 2 s under a hold is ended if a
writer waits. Work on busy rows that takes longer must be one routine, or the role be granted `UPDATE` or `DELETE`.

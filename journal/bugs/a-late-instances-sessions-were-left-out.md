# `pg_stat_activity` left out the sessions of an instance that answered late

**How it showed.** In the check of the promises, during a split: a session was alive and held its lock before and after a look, and the look counted none (P77).

**Cause.** After 2 s the survey went on without the silent instance, with only a warning. `pg_terminate_backend` likewise answered that there was no such session.

**Fix.** The survey waits until each member has answered or has left, which ends its sessions. After 5 s it fails with 57P03. A signal that has reached its session succeeds all the same. The wait now sees a cancel.

**Tests.** `activity::the_sessions_of_a_member_that_answers_late_are_shown` failed before. `an_instance_that_is_cut_off_does_not_show_itself_as_the_whole_cluster` guards the other side.

**Cost.** Beside a paused instance a look takes until its eviction, up to 4 s, where it took 2.

**Review.** An independent review found nothing to mend. In 12 simulated seeds, looks and signals went on under load through two drains, a crash and three joins: none failed or took over 0.5 s.
By reading: each member's wait ends within 5 s, also on an instance that is evicted, and a cancel ends it sooner. An administrator takes no turn, so no role holds one up.
Two costs remain, neither of them run. A member that joins answers only once it has opened the database, so one that takes over 5 s for that gives a look 57P03. And beside a member that is silent but stays,
the looks of roles wait in turn, 5 s each where it was 2.

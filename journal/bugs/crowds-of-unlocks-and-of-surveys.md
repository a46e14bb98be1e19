# Crowds of unlocks and of surveys

**Found by** an independent test of crowds.

**Unlocking.** `pg_advisory_unlock_all()` on 40 connections with 4,096 locks each held others' open transactions up for 0.5 to 1.2 s.
`Locker::release` searched one list for each entry of another, under the lock of the instance's whole lock state. It uses a set now. Only speed differs, so no test of the suite shows it.

**Surveys.** 3,000 queries of `pg_stat_activity` by the administrator took 3.9 GiB, and most got 57P03, since only roles queued or paid.
Administrators now have a queue and a budget of their own. They share neither with the roles, because they must still see the sessions when a role has filled both.
A queue alone would make the last of 3,000 wait for 3,000 surveys, so a survey serves everyone who was waiting when it began.
That let the whole crowd make its rows at once, and 1,315 of 3,000 got 53200. So the head of the queue now waits until half of the budget is free.

**Tests.** `a_crowd_of_administrators_shares_its_surveys_and_each_sees_itself`, `an_administrators_cursors_over_the_sessions_are_bounded`.

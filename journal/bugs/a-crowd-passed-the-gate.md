# A crowd passed the gate on one processor

**Found by** the checks of 0.4.1.

**How it showed.** Beside one role's 200 connections, another client got 30 to 449 answers in 3 s.

**Cause.** A place in the gate was held only while computing. With one processor it was always free, so the crowd queued in the scheduler, ahead of all others.

**Fix.** A request yields while it holds its place. Those checks had measured 326 to 481 answers with that. It is still far from half, so the known issue stays.

**Cost.** One more yield for each slice of a role that is held back. It was not measured.

**Tests.** `a_crowd_that_is_held_back_does_not_all_run_in_one_round_of_the_scheduler` (wire).

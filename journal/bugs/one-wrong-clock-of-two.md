# One wrong clock of two

With one or two instances, one wrong clock made `now()` wrong, and `clock_timestamp()` ran back under a lock. Only instances voted on the time. Now [the vote disks do](../decisions/821-the-vote-disks-tell-the-time.md).

Tests: `the_time_is_right_and_rises_under_a_lock_with_any_one_wrong_clock`, and `the_clock_rises_under_a_lock_although_two_machines_have_never_agreed`, which was a known issue.

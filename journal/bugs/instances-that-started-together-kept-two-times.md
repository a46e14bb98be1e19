# Instances that started together kept different times

**Who found it.** An independent test of clocks, on 0.6.0.

**How it showed.** One of three vote disks was away, one host's clock was an hour off, and both instances restarted at once. Their `now()` stayed an hour apart, and `clock_timestamp()` fell under a lock.

**Cause.** Two disks that disagree leave the time open, so a newcomer takes the other members'. Members that are new themselves have none to give, and each kept its own.

**Fix.** A member whose time the disks leave open, and that has heard none, waits for the control node's. Which clock is right cannot be known there, but all go by one.

**Test.** `wrong_clocks::instances_that_start_together_beside_two_disks_that_disagree_have_one_time`.

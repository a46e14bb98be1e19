# A late seat leaves a log in doubt

**Found by** seed 910006 of `one_bad_disk`.

**How it showed.** On three hosts, one vote disk came back foreign after a power cut, another had only just returned, and the third host's came 7 s late. Both logs' ends stayed in doubt. Nothing was lost.

**Cause,** by reading the trace. The first two can deny nothing. A seat says only when it last changed, so the sealer must allow that the third was away while the writer lived. Then those two and one liar would have made a commit.

**Open.** The record would have to keep which seats were online at a member's eviction. That was not tried, since a mistake there loses commits in silence.

**Test.** `known_issue_three_hosts_outlast_two_blank_seats_and_a_third_that_is_late` (redo).

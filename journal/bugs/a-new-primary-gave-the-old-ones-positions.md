# A new primary gave the old one's positions

Every cluster's first stream began at 1/0. After a planned switchover an operator makes the slot again while the writers are stopped, and points the subscriber at the new primary.
The subscriber asks for the position that it has stored. That was refused only until the new feed had passed it. Since subscribers keep trying, it was then taken, and all commits
below it were passed over in silence.

A stream now begins at 2³² times the seconds since 2020, or above this cluster's last if the clock is behind. Carrying the position over in the standby's bookmark would not depend on clocks,
but a restore or a promotion cannot know how far the old cluster went.

The slots that a copy inherits had no readers in its register, from which the metrics are made, so nothing alerted. The control node of a restored or promoted cluster now lists them as broken.

Found by an independent review. Tests: `a_new_primarys_positions_lie_above_those_of_the_old_one`, `a_new_primary_counts_the_slots_of_the_old_one_as_lost`.

# A change of the vote disks could end the instance that was asked for it

**How it showed.** Seed 9 of `three_or_five_votes_move_again_and_again_while_disks_come_back_blank_or_old`, at 8714d5c, broke the assertion
"a change is made only to a settled epoch". A member was paused while the votes moved, and was asked to move them again as it woke.

**Cause.** It published the new view before any disk had shown it that the epoch was recorded. Until then a successor still carries the former
vote disks, and a second move has nowhere to put its own. A removal of one of those disks would have been refused without need.

**Fix.** `Agent::amend` edits no draft that still carries former vote disks or mirror sets. It waits for the next heartbeat, which brings the stamp.

**Test.** That seed, unchanged: it takes the same course, now waits at that point, and passes. So do 160 other seeds.

**Cost.** A change that follows a move at once can wait one heartbeat longer.

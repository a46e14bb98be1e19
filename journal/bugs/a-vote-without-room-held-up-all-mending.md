# A vote without room held up all mending

**How it showed.** `disks remove` of a vote disk never ended, and no copy of a dead disk moved meanwhile. `--dry-run` had accepted it.

**Cause.** The vote's new disk was chosen by its capacity, not by its free room, and data moved only once the votes had. A goal whose votes could not move also refused every later mending.

**Fix.** Orders and steps choose among the disks that have room (`Control::votes_that_fit`), and the rehearsal takes that room from the data. If none has, an order is refused.
An order that is under way moves its data and that of dead disks, removes no disk, and names the obstacle. A lack of room never makes five votes three.

**Tests.** `an_order_whose_vote_has_no_room_is_refused`, `a_vote_that_has_no_room_holds_up_no_mending_and_moves_once_it_has`.

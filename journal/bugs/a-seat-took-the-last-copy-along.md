# A seat took the last copy of a commit along

Of three vote disks one was away, one had dropped a block of a log, and the third was replaced. That is within the budget, but the next recovery found the block on no copy.
Before a move, a log counted as whole once the seats that had *returned* were refilled. Nobody looked at those that had stayed.

Each owner now reads and mends all that is needed on every online seat, and then once more what it has written meanwhile. A block that none of them has holds the move while a seat is away,
until a checkpoint cuts it. So a vote moves later by the time that it takes to read the longest log, which was not measured.

That left a narrower bug, which an independent review found by reading. A block written between the second look and the move's epoch was not checked. On five seats: one drops it, two copies rot,
one seat is late, and the fifth moves as the writer dies. That is within the budget, and recovery stopped with an error. It was never silent, since a seat that has moved denies nothing.
A third look would have left the same gap, so the design changed. The old disk now keeps its rings until every log is whole on the *new* seats, and whoever finds a block on no seat asks it.
It costs one more read of the logs before that disk can be removed. Test: `a_seat_that_moves_does_not_take_along_a_commit_of_its_last_moment`; the planted bug `SeatLeavesWithItsRings` is the old way.

Tests: `a_seat_that_moves_does_not_take_the_last_copy_of_a_commit_along`, and `a_disk_that_stays_away_keeps_its_seat_while_…`.

The same could happen to a sheet of marks, beyond the budget. A new seat is given nothing on one disk's word, so the old one's sheet was freed uncopied, and a page that was set aside stayed so for good.
A vote now stays on an online disk whose failure group alone has such a part, until a repair has written that sheet anew: `nor_does_one_move_at_an_order_until_its_disk_is_stopped`.

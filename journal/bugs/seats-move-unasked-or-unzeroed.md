# Seats move unasked, or unzeroed

- A member that had not yet opened its logs let any seat move. So a control node that took up a move at a cold start could blank copies of logs that nobody had sealed. It now waits for its own logs to open, if there is any ring.
- A disk that was away while its new extents were zeroed became a seat with what it held, since no resync touches a ring. Had it kept that ring before, its old fillers would have denied later blocks, as a second liar. The zeros are now written again.

Tests: `no_seat_moves_while_there_is_a_ring_and_nobody_to_ask_about_it`, and `a_new_seat_has_blank_rings_although_its_disk_was_away_for_the_zeros`. They show the broken rule; neither was carried on to a lost commit.

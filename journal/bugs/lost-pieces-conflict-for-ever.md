# A value that had lost a piece gave 40001 for ever

**How it showed.** By reading. A long value is stored in pieces, under a header with its length and checksum. If they disagreed, the reader was told of a conflict.

**Cause.** That is right if the row was changed between the two reads, and nothing told that case from damage. So a client was asked to try again for ever,
and `conclave check` could not say what was wrong.

**Fix.** On a snapshot both are of one instant, so it is damage (XX001). Any other transaction first validates its reads, which gives the conflict
if there was one. A reader of a held table first makes sure that it is still a member, since its hold is void otherwise.

**Test.** `rules::a_long_value_that_has_lost_a_piece_is_damage_and_no_conflict` in `conclave-transaction` plants the loss, and reads in all these ways.

**Cost.** None, unless they disagree.

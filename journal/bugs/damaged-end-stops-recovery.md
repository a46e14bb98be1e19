# Two ways in which the end of a log stopped recovery for good

**A crash passed for damage.** A hedged write reached one of two disks. A resync of that disk found zeros on the mirror, and set the block aside. Once the mirror was lost, a log that ended at
that place had no intact copy there, and could not be sealed. Storage took zeros for damage, which in a hedge log they are not. Hedge logs now have a block format that
says so, and the block stays as it is. `a_crash_in_a_hedged_write_does_not_pass_for_damage_once_the_other_disk_is_lost` failed before.

Letting the seal excuse blocks that are set aside would have been shorter, but such a block can also stand for a commit that its mirror has lost.

**Garbage just past the end, on every copy, had no way on.** It has to be an error: the place may have held the last commits, and nothing else has seen them. The operator can now start one instance with
`--give-up-damaged-log-ends`. At that cold start only, such a log ends at the damage, the place gets a filler, and the instance's log says so. The same goes for the storage metadata.
A block that a later one shows to have been durable is still an error.

**Tests.** `the_operator_can_go_on_past_garbage_beyond_the_end_of_a_log` (redo) and `the_operator_can_go_on_past_garbage_beyond_the_last_frame` (storage). Each first demands the error without the flag.

**Cost.** None.

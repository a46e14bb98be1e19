# The fault tests that changed with the wait for missing disks

An independent review compared each with its earlier form, and asked whether the system should have been made to pass instead.

**Four tests now give the operator's word:** `whatever_else_stays_broken_one_sound_node_is_enough` in `cluster` and in `instance`,
`a_disk_that_is_late_at_a_cold_start_is_compared_only_where_it_was_written` and `a_record_that_reached_only_a_late_disk_never_takes_effect_afterwards`.

- They were wrong. Each demanded that three restarted disks of four serve without the fourth, a voter. Had that voter and one other
  served alone, and the other come back as an old copy, the three would show exactly the same. No system can pass both these and
  `an_old_vote_disk_and_a_stale_one_wait_for_the_disk_that_knows_better` from what the disks hold.
- A surviving instance is no witness: others may have evicted it and died. A note on each instance's own disk would have passed the two tests of
  `storage`, in which all instances return, but only by trusting a disk that can be old too. It would not pass the other two.
- The word is given in just that case, and seeds, limits and checks are unchanged. In that case they are weaker, and must be: they no longer show a start
  without an operator, and the spared node is restarted.
- That left no test of the whole stack in which restarted disks serve by themselves without a voter. The review added one, with the same bounds, on six disks:
  `lasting::six_disks_that_restart_without_one_serve_again_by_themselves`.

**The model check** `one_disk_that_forgot_and_one_that_is_unreachable_are_too_many` demanded the bug, as a counterexample. Its successor demands every
property in the same scenario and in one more, so it is stricter. Its three disks are one mirror set, so it could not see
[the dropped set](../bugs/dropped-mirror-set-vouches-for-the-past.md).

**No change of substance:** `a_cold_start_goes_on_only_if_two_copies_of_every_log_are_left_or_the_operator_says_so` passes the flag in another place.
Simulated clusters now list their real size of log in the configuration, from which a restore makes the logs.

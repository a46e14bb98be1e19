# Tests of clocks that changed for 0.6.0

| test | change | why it is as strict |
|---|---|---|
| All that step most or all clocks, in `wrong_clocks.rs`, `feed/order.rs`, `feed/histories.rs` and the audit's `archive_through_wrong_clocks` | They step the disks' clocks too. | The vote disks now decide the time, so a step of the instances alone would test nothing. Eleven tests of `wrong_clocks.rs` also still run at level 5, where the instances decide. |
| `Faults::strike` | In three runs of ten, clocks are slewed as well. | It only adds a fault. |
| `Archive::catch_up` | It begins its count of three steps anew when a further period arrives. | It took three volumes for three ticks, and so stopped the archiver within a backlog of periods. No assertion changed. |
| `known_issue_a_right_clock_that_joins_one_a_little_off_is_gone_by` | Replaced by the case `SlightlyAhead` of `the_time_is_right_and_rises_under_a_lock_with_any_one_wrong_clock`. | The same 0.8 s, on the whole stack. |
| `identifiers_rise_above_those_that_a_promotion_has_left_out` | One host of the standby is an hour behind, and not every instance. | **Weaker,** with the amended promise: most clocks must be right. |
| `identifiers_rise_above_those_of_a_copy_whose_clocks_were_decades_ahead` | The identifier reaches the standby before the promotion. | **Weaker,** likewise. |
| `Archive::verify` | The identifier is drawn before the archive's end, and its row is compared like any other. | **Weaker** in the first, likewise: the restore's clocks begin anew. |
| `switchovers_do_not_put_identifiers_ahead_of_the_clock` | The bound is what the clock has added meanwhile, and not 2³⁰. | Identifiers now follow the clock, and that is what a restore must exceed. |
| Six unit tests of bands and ages, two of them known issues | Deleted with that code. | `identifiers_rise_above_those_of_earlier_releases` covers the upgrade. |
| `the_clock_gives_each_thread_a_later_time_than_any_has_had_or_heard_of` | It checks only that the steady time never runs back. | Unique times served only identifiers below level 5. |
| `below_level_5_a_clock_that_was_ahead_is_forgotten_once_the_others_have_reached_it` | Deleted. | That level is no longer served. |

## An independent reading

- The tests that step the disks' clocks too, `Faults::strike`, `Archive::catch_up` and the case `SlightlyAhead` are as strict or stricter, with one exception.
- **That was `a_promotion_claims_no_commit_that_it_lacks_however_the_primarys_clocks_jump`.** It ran only at level 6, where one or two wrong hosts no longer make instances disagree. It now runs at both levels.
- The three that are marked weaker, the bound after switchovers and the deleted tests of bands lose only what the amended promise gives up. Identifiers across a promotion with right clocks, and across disks that were put back, are still tested.
- The test of threads and the deleted test of level 4 lose only code that is gone.
- The new test of restores while clocks are slewed was too loose to see [a bug](../bugs/a-slewed-machine-misdates-a-restore.md). A strict one now stands beside it.

## With [decision 970](../decisions/970-doubt-rather-than-guess-the-time.md)

| test | change | why it is as strict |
|---|---|---|
| `known_issue_a_commit_is_dated_exactly_in_the_tick_in_which_a_slew_begins` | It is a plain test. | Its body is the same. |
| `only_the_first_tick_of_a_fast_slew_is_a_step` | Now `only_the_first_two_ticks_of_a_fast_slew_are_steps`: the second tick is refused too. | It demanded a wrong answer: its first three ticks look just like a slew that lasts from the middle of one tick to the middle of the next (`a_short_slew_does_not_pass_for_a_steady_one`). It still fixes each period exactly. **One more tick is refused.** |

## `a_clock_that_is_back_at_the_start_of_a_copy_is_told_from_a_right_one`

It went in 7299d2c0, among the "six unit tests of bands and ages" above, which did not name it. A second reader has judged that.

- It was a known issue, and so expected to fail: it showed that no rule can tell a copy whose clocks are back by just its age from one whose clocks are right. It guarded nothing that worked.
- **Nothing as strict replaces it, and nothing can.** It called `copy_at` and `given_by`, pure functions of the bands and ages, which [are gone](../decisions/822-identifiers-of-one-history.md). P199 was amended on purpose, and needs right clocks across a restore.
- But the limit that it recorded still exists, wider than before, and had no test any more. `a_restore_with_clocks_that_are_back_can_repeat_identifiers` in `feed/src/identifiers.rs` now pins it on today's rule:
  a later restore is above an earlier one with right clocks, and can be below it otherwise. So the manual's caveat cannot outlive its cause unnoticed.

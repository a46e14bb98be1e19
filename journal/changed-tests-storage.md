# The tests that changed with the fixes for bad disks

An independent review compared each with its earlier form. No seed or limit was changed.

| test | the review found |
|---|---|
| `mayhem::swap_a_disk` (seed 1013) | **Milder in one case**, which storage never promised: unstamped writes of a file with no log, when a mirror has restarted unseen. The stamp also hid that case for plain files, for which it is promised. `a_plain_or_stamped_write_outlasts_a_power_cut_after_which_one_disk_has_gone_back_a_moment` now meets it on every seed. Pages and redo have their own tests of it. |
| `a_move_that_ignores_races_or_ends_early_is_caught` | As strict. Both planted bugs must still be caught within the same seeds, and the new scenario also runs without one. |
| `a_record_that_reached_only_a_late_disk_never_takes_effect_afterwards` | As strict. A place that a write missed now holds a filler. |
| `a_rotten_copy_of_a_plain_file_is_passed_over` | Stricter: the right bytes, where an error passed. |
| `a_full_resync_keeps_a_block_whose_source_has_rotted_but_never_an_older_one` | As strict. It only declares its format. |
| `rot_of_one_copy_just_beyond_the_end_of_a_log_is_no_error` | Rightly changed: garbage on every copy cannot be told from a lost commit, and `ends` demands an error for it. |
| `what_nothing_can_repair_is_reported_and_never_guessed` | As strict. It has the same counts, and demands that both copies stay as they are. |
| `a_load_ends_whenever_its_instance_is_evicted` | As strict. The load's bound and the pause are the same; a loader that was struck late used to be left paused. |
| `a_bad_copy_of_a_run_is_found_and_mended_and_the_loss_of_all_is_reported` | As strict. It repeats the damage only if a reader is known to have mended it. |

**Changed by the review.** `an_instance_paused_for_twenty_seconds_is_fenced_and_rejoins` cut the links and then began a write. A plain write now begins by reading its
checksums, so nothing was in flight, and the test rightly failed. The relay now cuts the same links when the block's own bytes reach it. All assertions and times are the same.

**Unchanged, but milder.** On separate machines, scenario 2 looks for stray writes by reading the other file. A read now passes over a single bad copy, so only `check` would
show a write that has reached just one. On one machine, as in CI, it still looks at every device itself, and still catches its planted bug.

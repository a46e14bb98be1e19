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

## With the witness of the pages

Another independent review compared these.

| test | the review found |
|---|---|
| `one_bad_disk`: "one bad disk stops the cluster" excuses a wait of three vote disks | **Too mild, and tightened.** The wait is right if the bad disk is missing, as another cluster's is: a restarted voter may be an old copy, and the two a majority (invariant 10 of `cluster`). An older copy answers, so it is no longer excused. Seed 482 waited with five vote disks, and there [the system was mended](../bugs/a-cold-start-leaves-one-copy.md). |
| `backups::overwrite_page` also wipes the witness | As strict. It still asks for a failure when only the layer above can know. `witness::assert_refused` asks it of an export with the witness whole. |
| two known issues in `last_copy` | Stricter: the same bodies must now pass. |
| `nor_do_zeros_overwrite_the_last_good_copy_in_a_file_that_has_moved` | Stricter than the known issue that it was. The copy must be kept bit for bit, set aside as it is without a move. |
| `scenario_without_mirror` spares logs and metadata where other disks restart | New, and it hides only what the README lists. `one_bad_disk` of the whole stack damages those too. |
| `a_write_that_the_only_online_copy_lost_with_its_checksum_is_an_error` | Stricter: the checksums now share the data's disks in half the seeds. |
| `a_move_frees_no_copy_that_a_resync_is_asking_about`, removed | Rightly, since it showed nothing. It is back, and fails on every seed if the resync lets go of the map. The race needs a third copy, and a question that is asked after the move's last. |

## With the notes of a log's end

A third independent review compared these.

| test | the review found |
|---|---|
| `a_crash_in_a_hedged_write_does_not_pass_for_damage_…` waits a second before the writer dies | Rightly changed, with the same assertion. The earlier timing now makes recovery wait. That cost is a known issue, with a test of its own. |
| `only_the_operator_can_accept_a_directory_that_is_old` | As strict. The directory now really is old; one that matches its note must be used without the flag. |
| `one_sound_copy_of_a_block_in_a_hedge_log_is_enough` | As strict. One real copy of each record is left, as was always meant. The cause of its failure was inferred, not seen. |
| `known_issue_the_only_online_copy_of_a_log_can_lose_its_last_write`, replaced by `lone_copies` | Stricter. It let any error pass; they demand the commit, or an error where no copy has it. |
| three known issues in `ends`, `set_aside` and `moves` | Stricter: they must now pass. |
| `a_directory_that_has_dropped_a_whole_log_is_an_error` | As strict. It loses a log that nothing else tells of, and demands the same error. |
| `one_bad_disk`: the wait is excused only for another cluster's disk | Stricter. |

**The scrub's step of `a_bad_copy_of_a_run_is_found_and_mended…` (9a0cbd3) is as strict,** by a second review, which read the change and planted no bug.
Seeds and limits are the same, and the pass must still repair exactly one block and give up on none. The damage is repeated only after a pass that repaired
nothing while the block was mended, where the old expectation was wrong: readers mend too. A scrub that overlooks the block fails as soon as no reader comes first.
The probe also counts the scrub's own mending, so a scrub that mends but never counts goes round until the simulator's limit of 600 s fails it, with a less helpful message.

## With marks that precede their writes

A further independent review read 4970921, 6e85678 and 3c410fb. It planted no bug.

| test | the review found |
|---|---|
| `one_bad_disk`: `swap` also excuses a wait if the disks' record has a second disk away | Rightly changed. A second disk that was away in a published view was always an excuse, and this is the same fact from an epoch that no member lived to publish. It is narrower, since it counts only disks in a mirror set, so the wait for a new disk that 6e85678 mended would still fail. Like the older excuse, it does not show that this disk is why the cluster waits. |
| `a_disk_that_goes_back_brings_back_no_page_without_its_last_changes` | Stricter. It expected an error, and now demands the page at its last version. |
| `known_issue_a_write_that_has_no_mark_yet_…`, replaced | Stricter. The state that it forged can no longer arise. Its successor kills a real writer, and must pass. |
| `a_disk_that_goes_back_a_moment_…` looks at the header twice | As strict. It only makes sure of its premise, that no stamp followed the image. |

## With the receipts

One more independent review compared these.

| test | the review found |
|---|---|
| `the_same_garbage_on_every_copy_of_the_last_block_is_an_error`, removed | **Wrongly, and it is back.** No other test has equal garbage on every copy, and the change to `rot_of_one_copy…` above rests on it. It passes. |
| `zeros_over_the_start_of_a_ring_are_an_error`, merged into `a_directory_that_has_turned_to_zeros…` | As strict. The same three blocks are zeroed under two seeds, and the same error is demanded. |
| `the_operator_can_give_those_disks_up` now drops a commit first | Rightly changed: without that there is no wait any more. It also demands that the wait names its disks. |
| the known issue of a writer that dies with the mirrors of its log | Stricter: it must now pass, within 5 s, with writes under way. |
| the model moves votes only in an epoch that a member has seen settled | As strict for the earlier scenarios, by reading: they move votes from epoch 1, which is published and has both nodes. |

`a_mark_whose_write_never_came_loses_nothing` now delays the answer to the mark by 5 ms. The old test **was wrong**: it looked less often than it believed, so its kill could come
after a page that was rightly written. An independent review found the new one **as strict**. With the page sent at the same time as its mark it fails in all four seeds, and without that it passes 24.

## With the list of missed writes

One more independent review compared this.

| test | the review found |
|---|---|
| `a_crash_in_the_first_write_of_a_sheet_loses_no_marks` forges the sheet of the next growth | Rightly moved, since a sheet of pages that exist is no longer zeros after a crash, and it makes the same demands. **But it was milder, and is tightened.** It planted the sheet already set aside, where a crash leaves it sound. Six more seeds leave it sound, three of them with its disk away during the growth. |

That review also made the earlier scenes of the witness plant `NoLabels`, so that they meet the same disks as before.

**Three tests of repeated scrubs** in `settlement.rs` let a pass take one step after `status` had shown a disk offline, and demanded that it had missed that disk. One waited in vain once.
Probably its step came before the instance knew; that is inferred, not traced. An independent review, by reading, found the tests wrong, and a first change that brought four steps looser.
As it advised, they now wait until the instance knows, and still allow one step. Their assertions and limits are the same.
A second review, which wrote neither change, found them **as strict**: no assertion, limit or rate differs, and one step must still miss the disk. The instance logs the event just before
it adopts the view, but two commands run between that line and the step. And `status` did show a dead disk as offline before any epoch, so the first tests were wrong.

## With the labels of logs and copies

One more independent review compared the changes of 41525c8 and 2bebd49.

| test | the review found |
|---|---|
| the scenes that plant `NoLabels` | As strict: they meet the disks that they met before, and a failing witness still fails them. But they no longer show what ships, so they were run once with labels too: all 72 tests of `damage`, `set_aside`, `last_copy`, `witness` and `one_bad_disk` pass. |
| two known issues of the witness | Stricter: the same bodies must now pass. |
| `a_crash_in_the_first_write_of_a_sheet…` has six more seeds | Stricter. The first three are as they were, but for a wait until all disks are online. |
| `liar` no longer excuses "is damaged on every copy" | Stricter, with the same draws. It is stricter than the system, and [fails on some seeds](../bugs/a-dropped-filler-stopped-recovery.md) beyond those of `make test`. |

**Changed by that review.** `liar` excuses the loss of a write that only the liar took, but knew of one only if the view already showed a single copy.
In seed 5000539 the mirror lost power as the write went out, and was given up two seconds later. The writer then noted and acknowledged it, and the liar dropped it. The error is right, and nothing is left to mend it from.
The oracle now also counts a block that no other disk took, if its writer itself lived to see the liar alone. Seeds, workload and the check for silent loss are the same.
`lone_copies::so_is_one_that_was_under_way_as_the_mirror_died` has that history, and demands the error.

A further review, which did not write that, found that **the oracle was wrong, and is as strict where it can be right.** In that seed the liar's server has restarted, so the error rests on the writer's own note, and no other disk ever had the block.
The new excuse is of the old one's kind: it needs a lie, a block that only the liar took, and a view with the liar alone in its writer's life. Like the old one it does not ask whether the note was then made.
It excuses no silent loss and nothing among honest disks, and draws no random number.

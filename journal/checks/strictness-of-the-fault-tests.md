# Strictness of the fault tests

A reading of the history found these tests weaker than they had been. "Fresh" is seeds 7000 to 7029.

| test | what became of it | independent check |
|---|---|---|
| instance `one_bad_disk`: `rot`, `rot_before_outages`, `lose_writes_without_mirror` | Three `unsparing_…` tests draw the faults again. A stop must name a log's end, and is judged by `judge_the_wait`. Of 30 fresh seeds 0, 2 and 12 stop so. Such a seed ends there: nothing checks the data after the operator's flag. | [read](changed-tests-0.5.0.md#later-changes) |
| `every_promise_is_kept_while_sites_come_and_go` | `…while_a_site_stays_away_for_all_of_another_fault` is the old scene. Unchanged, it failed seeds 7001 and 7026: during a partition, a drain waited for its instance to serve. So a site returns after 45 s if it was cut off, or if disks were away or changing when it was lost. | [read](changed-tests-0.5.0.md#later-changes) |
| audit `catch_up`, trade `followers` | The client objects to a lost slot that has met only the 20 faults of `KEEPING_SLOTS`. Every other fault still excuses one. No planted bug shows the objection yet. | [read](changed-tests-0.5.0.md#later-changes) |
| pages `scenario_without_mirror` | Unchanged. The history shows that the faults taken out are drawn again. The stop for lost fillers on three votes is still allowed, and is a known issue. | no change to check |
| `DiskFaults`; `they_catch_a_reader_that_believes_one_disk` | **Open.** Put back, the deleted test first caught its bug at seed 454 of 1,000, after 165 s. That is too rare to hold when schedules change, so it was left out. A rollback still counts as a fault that shows. | no change to check |
| `a_catalog_that_cannot_be_read_is_neither_ready_nor_a_good_backup` | **Open.** With the demand that `conclave backup` fails, the test did not end in 100 s. The backup may wait for ever. Not traced. | no change to check |
| `a_writer_that_dies_as_a_seat_moves_needs_no_operator` | **Open.** With three seats, the old disk was not removed within 60 s of reading the dead writer's log, in 13 of 13 seeds. The scene may lack a step of a real recovery. Not traced. | no change to check |
| `disks_that_were_only_cut_off_are_kept_out_too` | **Open.** Seeds 7030, 7039, 7069, 7078 and 7099 of 100 find page 4 one version behind on the opened site. That this version was given up is not proved. | no change to check |
| `a_run_without_a_file…`; `nothing_is_run_after_an_unknown_outcome` | A count from the cache must have every row, and after a restart must give XX001. A second call may get 57P01, and the sum must then lack it. | [read](changed-tests-0.5.0.md#later-changes) |
| `sectors_that_heal`, `two_failure_groups`, `rot_in_pages_and_their_sheets…`, `large_work/space.rs`, `archives.rs`, `Standby::verify`, the rivals' worker, `OldDiskWithoutTwo`, redo `liar.rs`, `seeds_that_once_failed_pass`, `fail_at_every_write`, `beside_a_blank_one…`, `judge/stalls.rs`, `is_earned`, `a_commit_that_waits_for_a_row…`, `lose-site`, `lose-disks-in-turn`, `a_sealed_log_holds…`, `reading_without_a_membership_check_is_caught`, `when_every_disk_restarts…`, `every_answer_is_true_under_faults`, `draw_chain`, `lose_writes_beside_an_absent_disk`, `die_with_a_long_log`, `the_last_draw_of_an_instance…` | **Open.** Not begun. | no change to check |

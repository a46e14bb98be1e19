# Strictness of the fault tests

A reading of the history found these tests weaker than they had been. Those that failed by chance follow, and then other gaps. "Fresh" seeds begin at 7000. What the reader found less strict than it once was is open.
[Later changes](changed-tests-0.5.0.md#changes-after-391f9ebf) have tightened the audit and the judges of the archive, and [some mends were taken out](checks-of-0.5.0.md#tests-with-their-mends-taken-out) to try their tests.

| test | what became of it | as strict, by an independent reading? |
|---|---|---|
| instance `one_bad_disk`: `rot`, `rot_before_outages`, `lose_writes_without_mirror` | Three `unsparing_…` tests draw the faults again. A stop must be beyond the budget and name its flag. The test gives that, and every oracle must then hold. The third stops so in 6 of its 16 seeds, and passed 41 others. | [yes, within the budget](changed-tests-0.5.0.md#the-last-changes) |
| `every_promise_is_kept_while_sites_come_and_go` | `…while_a_site_stays_away_for_all_of_another_fault` is the old scene. Unchanged, it failed seeds 7001 and 7026: during a partition, a drain waited for its instance to serve. So a site returns after 45 s if it was cut off, or if disks were away or changing when it was lost. | [read](changed-tests-0.5.0.md#later-changes) |
| audit `catch_up`, trade `followers` | The client objects to a lost slot that has met only the 20 faults of `KEEPING_SLOTS`. Every other fault still excuses one. No planted bug shows the objection yet. | [read](changed-tests-0.5.0.md#later-changes) |
| pages `scenario_without_mirror` | A seed that stopped beyond the budget ended there. Now the logs' blocks are put back, the cluster must go on, and every page is judged. The stop for lost fillers on three votes is a known issue. | [in part; changed since](changed-tests-0.5.0.md#the-last-changes) |
| pages `sectors_that_heal`, `two_failure_groups` | Marks are trusted only after a check has found some in doubt, with nothing else wrong, on three votes, and after sheets were spoilt. Some seed must do without. With no trust at all, 1 of 12 seeds failed, in two failure groups. | [stricter, not as once](changed-tests-0.5.0.md#the-last-changes) |
| pages `rot_in_pages_and_their_sheets…` | `nor_does_rot_in_the_logs_too` rots the logs on three votes again. A stop must end once they are sound. | [stricter, not as once](changed-tests-0.5.0.md#the-last-changes) |
| `DiskFaults` | A rollback is drawn beside two other faults again. Counted only as a lie, it passed 1,000 seeds of `storage`, but stopped 2 of 41 of the whole stack: the disk is seen to be behind, and with a blank and a rotten one only two deny a log's next block. The guarantees allow that stop, and the budget's table was lowered to match. **Open** as `known_issue_five_seats_outlast_one_that_has_gone_back…`. `five_vote_disks_outlast…`, which allows no stop, draws as before. | [no](changed-tests-0.5.0.md#the-last-changes) |
| `they_catch_a_reader_that_believes_one_disk` | **It is not back:** in a trial it first caught its bug at seed 454, which is too rare to rely on. `any_damage_to_a_register_beside_one_liar_is_never_silent` aims the same scene at the register, and catches it at seed 10. | [no](changed-tests-0.5.0.md#the-last-changes) |
| upgrade `fail_at_every_write` | Each of five images fails at every write, by each of three faults. | [yes](changed-tests-0.5.0.md#the-last-changes) |
| `beside_a_blank_one…` | The flag must bring a new epoch within 15 s. Only the directory, the cut and the end of the one open log may then be given up, once each, and the instance must serve and check sound. **It still does not serve on the first flag alone,** as the guarantees say. | [stricter, not as once](changed-tests-0.5.0.md#the-last-changes) |
| `a_writer_that_dies_as_a_seat_moves…`, and the test beside it | The old disk must go again. It had seemed to stay for ever, because the scene never retired the dead log, as a checkpoint does. `a_vote_disk_is_replaced_although_an_instance_dies…` shows it on the whole stack, also in 41 other seeds. | [yes](changed-tests-0.5.0.md#the-last-changes) |
| `a_writer_may_die_as_one_of_three_seats_moves…` | The absent disk also returns before the eviction, and at about its time. | [yes](changed-tests-0.5.0.md#the-last-changes) |
| `a_sealed_log_holds…` | At each sealing, most seats must have every block, every online seat the last, and all copies must be equal. Of the seats that never left, only one of five may lack a block. That catches `SealerLeavesLoneBlocks` in the first seed. | [nearly; changed since](changed-tests-0.5.0.md#the-last-changes) |
| redo `liar.rs` | Its budget still excuses most stops. But the operator's way out must now end each, with nothing lost. In 4 of 600 seeds no error named one: the liar had gone back, and was blank or in the failure group of the last current disk. Giving it up ends those. | [stricter, not as once](changed-tests-0.5.0.md#the-last-changes) |
| `lose_writes_beside_an_absent_disk`; `die_with_a_long_log` | The instances start at once again. Both sizes of log are run. | [yes](changed-tests-0.5.0.md#the-last-changes) |
| `a_reader_that_the_last_leaf_outruns…` | Every seed must be outrun. A reader that catches up is made slower, and none is forwarded to a hub. 100 fresh seeds pass. | [in part](changed-tests-0.5.0.md#the-last-changes) |
| `large_work/space.rs` | At the full lag and with whims, a `TRUNCATE` must be done as it was answered, and give its space back. That it succeeds there stays a known issue. | [stricter, not as once](changed-tests-0.5.0.md#the-last-changes) |
| `the_last_draw_of_an_instance…` | It also runs with whims, which excuse a lead only if a master has moved. The lead of 32 after a busy master's death is PostgreSQL's too, and stays. | [stricter, not as once; changed since](changed-tests-0.5.0.md#the-last-changes) |
| `a_run_without_a_file…` | The whole count did come from cached blocks, which get the spare memory of a large cache of pages. With those dropped, the same instance must give XX001. The four seeds and 100 fresh ones pass. | [yes](changed-tests-0.5.0.md#the-last-changes) |
| `nothing_is_run_after_an_unknown_outcome` | The two calls raise different rows, and one that got 57P01 must have had no effect. The test also read on after that last word, which failed one fresh seed. 100 pass now. | [yes](changed-tests-0.5.0.md#the-last-changes) |
| `seeds_that_once_failed_pass`; `when_every_disk_restarts…`; `every_answer_is_true_under_faults` | Unchanged. Any change of the code gives a seed another history, so the old numbers would test nothing in particular. | no change to check |
| `reading_without_a_membership_check_is_caught`; audit `OldDiskWithoutTwo` | `drawn_faults_catch_that_too` catches that bug with sleepers that are cut off. The second allows what the budget demands, and was left. | no change to check |
| `archives.rs`; `Standby::verify`; `a_catalog_that_cannot_be_read…` | A wait counts as at most 100 ms in the gauge. Ticks without progress excuse no break. The backup must fail again. | [stricter, not as once; no for the third, whose search for pages was out of date](changed-tests-0.5.0.md#the-last-changes) |
| audit `judge/stalls.rs` | A pipelined payment is timed from its sending, less at most 20 ms for each before it. In a rush that is 100 ms, since 20 marked a saturated debug build with no fault. It is never over 10 s in all. No strict round has run with it. | [stricter, not as once; changed since](changed-tests-0.5.0.md#the-last-changes) |
| audit `lose-site`; `lose-disks-in-turn` | Both votes must move, to two spare disks. The first lost disk votes again. One light round of each held. | [yes](changed-tests-0.5.0.md#the-last-changes) |
| audit `draw_chain` | Half of the deaths in `kill-hub-in-chains` meet long chains that mix tenants. One light round on ranges held. | [yes](changed-tests-0.5.0.md#the-last-changes) |
| audit `is_earned` | 25P03 needs a long hold, and 15 s of others' waits. The promise says 30. | [stricter, not as once](changed-tests-0.5.0.md#the-last-changes) |
| the rivals' worker; `a_commit_that_waits_for_a_row…` | The old `DELETE` is back. `a_commit_that_waits_for_the_disks…` demands a slow commit's success in a drain. | [yes](changed-tests-0.5.0.md#the-last-changes) |
| `both_clusters_may_have_homes_of_ranges` | **Open.** No run on fresh seeds is recorded. | no change to check |
| `disks_that_were_only_cut_off_are_kept_out_too` | [The checker knew only one history](../bugs/the-pages-checker-knew-one-history.md). 100 fresh seeds pass. | [in part](changed-tests-0.5.0.md#the-last-changes) |
| `writes_that_are_lost_while_the_mirror_is_away…` | [The system was mended](../bugs/dropped-checksums-on-three-vote-disks.md). Its seed and 40 fresh ones pass. | no change to check |
| `a_report_that_is_slower_than_the_writer_ends` | Its seed and 4 of 30 fresh ones failed. With every split posted, that seed and 100 fresh ones pass. With a quarter unposted 3 of 4 fail, which is **open,** and now a test of that known issue. The scene as drawn still runs too, and so still fails in some fresh seeds. | [no; changed since](changed-tests-0.5.0.md#the-last-changes) |
| `a_call_that_is_sent_again…` | The call had gone to the hub outside a chain, so the second fault missed it. It now comes either way. 100 fresh seeds pass. | [yes](changed-tests-0.5.0.md#the-last-changes) |
| `a_restore_s_rate_grows…` | Six of nine seeds never ended, since a large cache left the loads without runs. The cache is now small. Only one of the six was run again, as each takes a minute. | [yes](changed-tests-0.5.0.md#the-last-changes) |
| `a_change_of_disks_beside_busy_files…`; `a_role_keeps_the_writers…`; `a_stall_that_has_ended…` | Their set-up suits any seed now. 40, 100 and 100 fresh ones pass. | [yes](changed-tests-0.5.0.md#the-last-changes) |
| pages `budget` | The cluster counts as settled only if a member can confirm itself. Only its own seeds were run. | [yes](changed-tests-0.5.0.md#the-last-changes) |
| `space_stays_flat_over_three_spans_of_retention` | Unchanged. 33 other seeds pass. | no change to check |
| the audit's aims | A failure comes within the first third of a move. Flushes side by side get five times as long. Beside several trades the homes are kept, since the hub gathered them for minutes; no such round was run. | [in part; no for the homes](changed-tests-0.5.0.md#the-last-changes) |
| the audit's planted bugs | `StreamIgnoresTimes` was missed again, even on ranges over slow links. Two instances now take turns at tables of their own, and the first round caught it, by one swap. The round without it held. The four of payments and backups were not run. | [yes](changed-tests-0.5.0.md#the-last-changes) |
| mends without a test | Tests were added for the biased latch, `LOCK` after `ROLLBACK TO` on a hub, a standby's minority, `latest`, and the second break after a restart. **None was seen to fail without its mend.** The collector that queued behind compactions still has none. | new tests were not judged |
| the reproductions of `failing-instance-is-readmitted-for-ever` and `one-bad-disk-rolls-back-the-files` | They are covered by cluster's `a_node_that_keeps_crashing_rests_for_longer_each_time`, and by storage's `a_resync_does_not_copy_garbage_over_the_other_copy_of_the_metadata`. | no change to check |
| the 23 accounts with gaps | They cannot be examined. [A wrong check gives such gaps](review-of-recovery-and-homes-0.4.1.md), and nothing new was learnt. | no change to check |
| races on real threads | **Open.** Nothing has run under ThreadSanitizer or loom. | no change to check |

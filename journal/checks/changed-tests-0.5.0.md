# Tests that changed for 0.5.0

This is an independent reading by a model that wrote none of the changes and ran nothing.

Commit read: `94c238a0`, against `97ba58e9`. It did not yet have `strictness-of-the-fault-tests.md`, so that file's list was not checked.

| test | change | as strict? | what it could hide |
|---|---|---|---|
| `testing/promises.md`: P9, P55, P102 | They except a `READ ONLY` transaction that asks for `READ COMMITTED`. | no | A weaker promise, though it is what PostgreSQL does. Any role's report at that level may mix snapshots, and no promise is broken. |
| instance `archives.rs`, `Keeper::verify` | If a period began anywhere in the run, a refused moment is replaced by one that the refusal offers. | no | A sound moment that is wrongly refused, even far from a clock's step, or as "beyond the archive". `wrong_clocks.rs` bounds refusals, but not under the mixed faults. |
| session `replays.rs`, `after_race` (four tests) | The commit may succeed or get 40001. After 40001 the table is emptied and all is sent again without a race. | no | Either outcome passes, even a commit of other rows than were answered (P87). `TRUNCATE` wipes what a refused commit left. The order of draws and `setval` in a replay need not be reached. |
| redo `moves.rs`, `a_writer_may_die_as_one_of_three_seats_moves…` | No longer an expected failure, and has eight seeds, but now waits for the writer's eviction first. | no | A stop when the absent disk returns, and recovery begins, before the eviction. That order showed the bug, and is not run. |
| session `large_work/barred_names.rs`, `no_copy_lacks_a_commit…` | An open copy may get 40001 at any step, and is then sent whole. | no | Every open copy could fail, so that only whole ones are judged. |
| instance `upkeep.rs`, `assert_only_problem` | Every caller accepts a second problem, "table notes cannot be read in full". | no | A false report of an unreadable table, after one damaged copy or a stray file. |
| instance `one_bad_disk.rs`, `swap` | A disk whose seat alone is online also counts as waited for. The idea is right, and the wait goes to the old judge. | no | Little. That judge skips the budget if the disk's mirror is away, although a resyncing disk need have no last copy. With five groups a needless wait could pass. |
| pages `stranded.rs`, `a_bad_block_costs_only_its_parcel` | Removed with its code. | no | Losing the records that follow a lost one. The tests named as successors use a single record, or damage one copy. |
| session `large_work/table_versions.rs` | `pay` inserts 1 in place of `fee()`. | no | The old case, an inserted row whose function is replaced, is dropped and not pinned to 40001. |
| instance `blockers.rs`, `hold_a_row_behind_a_failure` | Four of the eight seeds send a long statement first. | no | Little. The short case has half its seeds. |
| session `large_work/newcomers.rs`, `a_report_does_not_miss_a_copy…` | Demands 40001, not the new table. | yes | Missing the copy still fails. P55 allows this error only if looking up a table counts as reading it. |
| session `large_work/late_rows.rs`; `newcomers.rs`, `a_copy_that_somebody_has_missed…` | Demand 40001, not a commit. | yes | Nothing. The old outcome went against P87, and one outcome is still demanded. |
| transaction `rules.rs`, `a_proof_of_membership…` | Same scenario. Its planted bug went with the reuse of proofs, and a cruder one is planted. | yes | It no longer shows that it would catch a reused proof. |
| instance `faults.rs`, `ask_a_sleeper` | On odd seeds the sleeper's clock stops too. | yes | Nothing likely. The fault is harder. |
| instance `archives.rs`, `catch_up` and `Inquest` | Waits for three changes of the time, not three rises. A clock that went back excuses no break. | yes | Nothing. The second is stricter. |
| instance `feed/order.rs`, `archive_rules.rs` | Jumps of the monotonic clock are added to the old faults. An expected failure must now pass. | yes | Nothing. |
| session `waits.rs`; `replays.rs`, `a_timeout_limits_a_replay…` | The undone savepoint also creates a table. | yes | Nothing. They rely on a wait that is a known issue. |
| session `notifications.rs`, `transactions.rs`, `lowering.rs` | An earlier `BEGIN`; a named portal; more kinds of program are drawn. Same assertions. | yes | Nothing. |
| storage `plain.rs`, `registers.rs`; instance `backup_damage.rs`; conclave `settlement.rs` | An expected failure must now pass. New exact values: a seat's mark, a damaged manifest that is kept, exit code 1. | yes | Nothing. |
| compatibility `written.rs` (four tests), `routines.sql`, `expressions.rs`; the unit test of `right` | Known differences become expected failures. Refused or skipped cases are now compared with PostgreSQL. | yes | Nothing. |
| instance `full_disks.rs`, `minorities.rs`; pages `a_page_is_back…`; the audit's clock jumps; compatibility `feed.rs`; the property test of `relocate` | Steps or cases are added. | yes | Nothing. |
| Levels, handshakes, golden bytes, fixtures, the simulator, shared test code | They follow level 5, new names and new signatures. Old faults are unchanged. | yes | `levels.rs` still rolls from level 3, not from level 4. |

`assert_only_problem`, `swap` and `blockers.rs` were then mended as the reader proposed, and `moves.rs` [runs that order again](strictness-of-the-fault-tests.md). **The other rows that say "no" are open.**

## Later changes

A second model read these, likewise. Its verdicts are shortened here.

| test | change | as strict? | what it could hide |
|---|---|---|---|
| `office::…on_the_homes_of_ranges` | After the fixes, none of its eight seeds listed a patch. Its work was first lengthened until one had. | no | Patches that become rare. So that was undone: the eight scenes run as before, and again in a form that demands a patch before the faults. The reader proposed the like, but has not seen it. Whether patches have become rarer was not measured. |
| `drains::an_instance_is_added_removed_and_added_again` | After it had failed: it expects the one empty file that each removal now leaves. | yes | A mark that names the wrong log. |
| `pipelines::nothing_is_run_after_an_unknown_outcome` | The second call may be refused, and the sum is checked. | in part | A refused call that ran while the first did not, since both raise one row. Open. |
| `upkeep::a_run_without_a_file…` | A cached count may be whole. XX001 is demanded after a restart. | in part | An instance that never notices the lost file. [That is now demanded](strictness-of-the-fault-tests.md). |
| `a_backup_that_wakes_after_its_lock_was_taken_changes_nothing` | This new test hung, as its database had no pages. It now pauses at redo too. | in part | A rewritten draft, since only names are compared. It was not seen to fail without its fix. |
| `one_bad_disk::unsparing_…`; `sites`; the audit's `followers` | [Faults and demands are brought back](strictness-of-the-fault-tests.md). | yes | A seed that stops gets no check of its data. No planted bug proves the audit's objection. |

## The last changes

This is an independent reading of `3230162c` to `106b29ac`. Nothing was built or run. "As once" compares a test with its form before it was first weakened. Wholly new tests were not judged, unless they replace one.

| test | change | as strict? | what it could hide |
|---|---|---|---|
| pages `witness.rs`, `of_two_failure_groups_one_disk_cannot_hide_that_it_lost_a_write` | Not changed, but pages now name their database in bytes 5 to 7. It still looks for zeros there. | no | It finds no page, so only the mark is put back. It would pass although an old page is served after a lost write. |
| conclave `formats.rs`: `a_catalog_that_cannot_be_read…`, `unknown_formats_are_refused` | The first demands a failed backup again, as once. But both look for the same zeros. | no | By reading, both fail at "every block has a mirror", before their checks of pages. |
| instance `a_report_that_is_slower_than_the_writer_ends` | After it failed, every split is posted. A quarter unposted is an expected failure. | no | The test was not wrong. A report that never ends under the whims as they were drawn. |
| compatibility `written.rs`: literal times, select lists, regression SQL | Two expected failures became ordinary tests that ask less. The server is the same. The third dropped three statements that still differ. | no | Other values of `nextval` beside a set. A time that is read at another moment, or refused. A view's text, `fillfactor = 2` and a far date have no test now. |
| `DiskFaults`; the budget's table; `they_catch_a_reader_that_believes_one_disk` | A rollback is drawn beside two faults again, but then excuses a stop. The table was lowered to match. The planted bug is caught only by a scene that aims at the register. | no, not as once | A needless stop on five votes. One is an expected failure. Some seeds that had to give everything may now stop. |
| `testing/promises.md` P58; session `one_who_waits_on_the_hub_with_a_lent_row…` | A holder's own waits for locks no longer count. The administrator now keeps its session. Each case still has one outcome. | no | A weaker promise, though PostgreSQL ends no such session. A holder that waits can block others without limit. P58 no longer promises what the test demands for a lent row. |
| audit `Round`, homes beside several trades | The homes are always divided. | no | The workload was changed, not the server. Faults while the hub gathers homes under such a load, and a gathering that lasts minutes. |
| audit `judge/stalls.rs`, `gateways.rs` | A pipelined payment is timed from its sending, less 20 ms for each before it, or 100 ms in a rush. | stricter, not as once | The last of 300 in a rush is excused almost 30 s. Outside a rush it is under 0.5 s. |
| audit `is_earned` | 25P03 needs a long hold, and 15 s of others' waits. | stricter, not as once | P58 says 30 s. Any slow request counts as a wait, so a stall can excuse an innocent session's end. |
| instance `beside_a_blank_one…` | The flag must bring an epoch. Three named parts of one log may then be given up. It must serve and check sound. | stricter, not as once | It once served on the first flag alone. Up to three needless flags. |
| pages `scenario_without_mirror` | A stop must end once the logs are sound, and all pages are then judged. But a third probe, "too few deny…", now also explains a stop. | in part, not as once | A stop of that third kind failed before. The stop for lost fillers on three votes is still allowed. |
| pages `no_page_is_lost_on_sectors_that_heal`, `two_failure_groups`, `nor_does_rot_in_the_logs_too` | Marks are trusted only where a check doubts them. Logs rot on three votes again, but may stop the cluster. | stricter, not as once | A needless stop or need of the operator on three votes. One unaided seed of eight is enough. |
| redo `liar.rs` | Each stop must end by the operator's way out, with no loss. | stricter, not as once | Most stops are still excused. Some need no error that names the way out. |
| session `large_work/space.rs` | A new test judges a `TRUNCATE` at the full lag, with whims. It accepts 57P03 and 08007. | stricter, not as once | Every seed could be refused. Success there is still an expected failure. |
| instance `archives.rs`: `Gauge`, `Inquest`; `Standby::verify` | A wait counts as 100 ms at most. Ticks without progress excuse no break. | stricter, not as once | A server that slows down to 100 ms still excuses itself. After an excused break the clusters are not compared. |
| pages' checker, `fork_history`; instance `minorities.rs` | The checker forks at the cut. One history was wrong after `sites open`. One test has its checkers back. | in part | For over 10 s before the opening, the two sides are no longer checked against each other. A cut-off node that still uses a page which the majority has taken. |
| instance `archives.rs`, `Archive::verify` | The identifiers' counter is left out on both sides. It does rightly differ. | in part | Nothing here checks it instead. A restored counter that is missing or too low. |
| instance `archives.rs`, `Keeper::verify` | Moments beyond doubt must be given, in the first period and the last. | stricter, not as once | A sound moment that is refused in a middle period. |
| instance `a_reader_that_the_last_leaf_outruns…` | Every seed must be outrun, as once. But forwarding is off, and the lag rises until it is. | in part | Little. A forwarded reader's answers are no longer checked here. |
| audit `reshape`; `bring_on_flushes_side_by_side` | A failure comes in the first third of what is left of a move. Flushes get five times as long to meet. | in part | A failure late in a short move. Flushes side by side that have become rare. |
| redo `a_sealed_log_holds…` | At sealing, most seats have each block, all online ones the last, and copies are equal. A planted bug shows it. | stricter, nearly as once | Little. An earlier block that is missing on a seat which never left. |
| session `the_last_draw_of_an_instance…` | Two seeds with whims are added. In those, any busy instance may lead by 32. | stricter, not as once | Little. With whims, a lead after the death of one that was not the master. |
| instance `one_bad_disk.rs`, `unsparing_…` | A stop must be beyond the budget. Its flag is given, and all oracles then run. More seeds. | yes, as once within the budget | A needless stop beyond the budget. |
| upgrade `fail_at_every_write` | Each image fails at every write, by each fault. | yes, as once | Nothing. |
| redo `a_writer_that_dies_as_a_seat_moves…` and its neighbours | The old disk must go and the moves must end. The absent disk also returns before the eviction. | yes, as once | The scene retires the log itself. A new test in `votes.rs` covers the real checkpoint. |
| `lose_writes_beside_an_absent_disk`; `die_with_a_long_log`; the rivals' worker | The restart is immediate. Both sizes of log run. The old `DELETE` is back. | yes, as once | Nothing. |
| instance `a_commit_that_waits_for_the_disks…` | New. A commit of over 2.5 s must succeed in a drain again. | yes, as once | It was not seen to fail with a short last call. |
| audit `lose-site`, `lose-disks-in-turn`, `draw_chain` | Both votes must move. The first lost disk votes. Each kind of death meets long chains that mix tenants. | yes, as once | The layouts have more disks. A plain disk is no longer lost first. |
| instance `second_copies.rs`, `old_runs_rot_while_a_site_is_away` | A run may go if the server says that it has no row left. | yes | Nothing likely. The exact count of rows would show a false claim. The planted bug is still demanded. |
| `second_copies.rs`, `full_disks_get_the_space…`; `sites.rs`, `votes_and_copies_stay…`; P480 | The old tests demanded that old rows lose a copy, which is now forbidden. Whole runs are deleted instead. A partial delete is an expected failure. | yes | Space that a partial delete no longer frees. That is the cost of the fix. |
| pages `budget.rs` | A cluster that cannot confirm a member counts as stopped. The budget judges that. | yes | Its pages are not read, as after any stop. |
| session `after_race`, `no_copy_lacks…`, `table_versions.rs` | One outcome for each form. An open copy must commit within 30 tries. The inserted `fee()` is back. | yes | Frequent needless 40001 for an open copy. |
| instance `nothing_is_run_after…`, `a_call_that_is_sent_again…`, `a_run_without_a_file…` | Two rows are judged apart. The second fault comes on either path. The warm instance must give XX001 once its cache is dropped. | yes | Nothing. |
| `a_restore_s_rate_grows…`, `a_change_of_disks…`, `a_role_keeps_the_writers…`, `a_stall_that_has_ended…`, `an_instance_catches_up_with_renames…` | Only the set-up changed. | yes | Nothing likely. |
| session `waits.rs`, `losses.rs`, `a_timeout_limits_a_replay…` | The undone savepoint alters the table. The old case must now pass without a wait. | yes | They still rely on a known issue. |
| `a_setting_empties_all_caches`; `shown_values.rs`; `DrawsAreAlwaysCached`; P83 | Nothing is cached now. The test and the planted bug keep their own blocks. P83 is stronger. | yes | An older instance is only imitated. |
| `CopyRepeatsPositions`, `FeedPositionsRestart`; `a_slot_outlives_all_instances` | The planted bugs also switch off the new leap. The test has one more condition. | yes | Nothing. |
| `backup_damage.rs`; conclave `backup.rs`; the unit test of `share_of`; P406 | The next backup must mend all. Partial reading went with its test. | yes | Nothing. |
| Expected failures in `links.rs`, `lanes.rs`, `levels.rs`, `tenants.rs`, `churn.rs`, `files.rs`, `privileges.rs`, `notifications.rs`, `sequences.rs`, `losses.rs`, `wrong_clocks.rs`, `limits.rs`, compatibility `feed.rs`, and the rest of `written.rs` | The old case, or its like, must now pass. Some have a harder case as a new expected failure. | yes | Nothing. |
| `expressions.rs`, `archive_rules.rs`, `answered_writes.rs`, `threads.rs`; the audit's backups and feed; P85 | Excuses are gone. Cases, faults and checks are added. | yes | Nothing. |
| Other finders of pages, `crowding.rs`, `archive_races.rs`, `connection.rs`, unit tests | They follow the new header, names and signatures. | yes | Nothing. |

These were changed afterwards, and the reader has not seen that. The slow report also runs with the whims as drawn. The third probe explains no stop of `scenario_without_mirror`.
A seat that never left must have its share of a sealed log. A lead after a death needs a master that did move. A pipeline's payments excuse at most 10 s of a later one's wait.
The two finders of pages were to be mended apart. **All else that is not "yes" is open.**

### Rows that the earlier readings left open

- Mended: `after_race`, `no_copy_lacks_a_commit…`, `table_versions.rs` and `a_bad_block_costs_only_its_parcel`.
- Mended: `a_writer_may_die_as_one_of_three_seats_moves…`, `nothing_is_run_after_an_unknown_outcome` and `a_run_without_a_file…`.
- Mended: a seed of `unsparing_…` that stops now has its data checked.
- Mended but for middle periods: `Keeper::verify`.
- Still open: P9, P55 and P102 keep their exception.
- Still open: `a_backup_that_wakes_after_its_lock_was_taken_changes_nothing` compares only names.
- Still open: no planted bug shows the audit's objection to a lost slot.
- Not changed, and not read: `office::…on_the_homes_of_ranges`.

After that reading, and with no second reader: the tests that looked for pages by their old label find the new one. The upgrade's planted `UpgradeBelievesOneCopy` is now caught
by the server itself, which refuses a page beyond its mark, so `one_bad_disk_changes_nothing` expects that symptom.

## Changes after 391f9ebf

This is an independent reading up to 93f026c8, with nothing run; it leaves out wholly new tests and SQL cases, the new groups of `kill-commands`, and most of the server's own changes.

| test | change | as strict? | what it could hide |
|---|---|---|---|
| P9, P102, guarantee 2; session `any_reader_may_signal…`, now `only_debezium_may_signal…` | A role that may read the feed gets `READ COMMITTED` by naming its connection `Debezium General`. The test demands that. The old case must now get 40001. | no | A weaker promise, whose words did not change. P9 allows that level only where an administrator has set it. Only the pages on the feed and on locks name the exception. Another reader like Debezium still gets 40001. |
| session `…a_cursor_that_locks_passes_over_rows…` | It is still an expected failure. It expects a refusal, no longer a wrong row. It runs at `READ COMMITTED`, and its query has a condition. New tests demand 40001 at both levels. | in part | The wrong row became a 40001 that PostgreSQL does not give. Later rows of a cursor's other tables are still shown, as a new expected failure. |
| instance `identifiers_rise_on_…_standby…` | The primary was finalized alone. Now the command must refuse that, and the test finalizes both clusters or neither. | in part | Only the command has the guard. The old call, `Session::finalize`, still passes it by. This test no longer promotes an unfinalized standby of a finalized primary. |
| instance `Faults::drain` | It asks the stream before it discards a ring, as the command does. After a refusal or an error it discards nothing. | in part | The fault is milder, though truer. Nothing here demands that a ring is ever discarded. Directed tests do. A ring that goes before the stream has its logs is no longer drawn. |
| instance `reports.rs`, three expected failures | They must now pass, with the same seeds and limits. A new expected failure loses three quarters of the splits. | stricter, on its seeds only | By the journal, other seeds miss the same limits: 3 of 12 for the check, and 1 of 12 for a report. |
| audit `is_earned` | Others must have waited 30 s, not 15 s. But the tabs' pipelines now count, each from its sending to its last answer. | stricter, in part | A pipeline of up to 24 quick calls counts as one wait. A stall can still excuse an innocent session's end. The unit test has no tabs. |
| instance `…a_restore_waits_for_the_only_current_copy_of_its_bookmark` | The expected failure is gone. A new test makes both copies stale, and the restore must give the right sum. | in part | Little. No disk is away in it, and the restore is cut only at its end. A stale bookmark is still believed, but should do no harm. |
| instance `archives.rs`, `Keeper::verify` | Middle periods are judged too, if the clocks have only leapt forward. | stricter, not as once | A sound moment that is refused in a middle period, after a step back or a dispute. |
| audit `gateways.rs` | Outside a rush, earlier payments excuse no wait. | stricter, not as once | A rush still excuses up to 10 s. |
| compatibility `a_dropped_tables_rows…` | The expected failure now demands the stop with 42704. PostgreSQL must give the same. | yes | Nothing. The old test asked for more than PostgreSQL gives. The slot still stops. |
| upgrade `a_log_whose_copies_end_differently…` | It is split. A last write that missed one copy must be carried, with all data. Rot must still be refused. | yes | Nothing likely. |
| audit `reshape`; instance `Archive::verify`; `a_backup_that_wakes…` | A failure may again come 1.5 s into a move, and a leaving disk is given data first. The counter's age is left out too, but a restored identifier must be higher. Files' chunks are compared, not only names. | yes | Nothing likely. These mend earlier rows. |
| Expected failures in `wrong_clocks.rs`, `feed/order.rs`, `crowding.rs`, `lock_faults.rs`, `losses.rs`, `waits.rs`, `written.rs`, the feed's `counter.rs`, and the rest of `refusals.rs` and `cursors.rs` | The old case, or its like, must now pass. Some have a harder case as a new expected failure. `xid8` and two statements of the regression SQL still differ. | yes | Nothing. `crowding.rs` marks a transaction's first request itself, and a new test of sessions covers that. |
| The audit's scenarios; `pipelines.rs`, `large_work_schema_changes…`, `no_level_shows_a_cursor…`, `runs.rs`; `secrets` of `kill-commands` | Scenarios are strict unless told otherwise. Seeds, cases and checks are added. | yes | Nothing likely. `secrets` now runs only with TLS. |
| `each_end_needs_a_certificate…`, `Tampering`, `ask_a_sleeper`, `no_backup_is_removed…`, `takeovers.rs`, `evicted.rs`, `threads.rs`, `damage.rs`, `log_in`, `Feed.java`, other unit tests | Only the set-up, names and signatures changed. | yes | Nothing. |
| `docs/guarantees.md`; `testing/promises.md` | An open transaction may wait 4 s for flushes before it begins, and is still never refused. `now()` goes by most clocks. The promises' text is unchanged. | yes | Nothing beyond the first row. The wait is the cost of a fix. |

Two tests were changed after that reading, each after a failure. `a_slow_report_ends_before_last_leaves…` is an expected failure again, as it was at 391f9ebf.
`a_tree_is_flushed_although…` demanded a deep tree in each of two seeds; it now runs eight, and demands one in at least two.

## Changes after 0349a40b

An independent reading, up to the first lane for long calls.
Judged by reading only. No test was removed without a successor. No seed range was narrowed, and no time limit was raised.

| test | change | as strict? | what it could hide |
|---|---|---|---|
| `a_cursor_that_locks_gives_no_row_that_has_been_added_or_has_come_to_fit` | Two joins had to succeed after an update of a column that they do not read. Now they must get 40001. | **No.** It is as exact, but it asks less of the product. The known issues name the cost. | Needless 40001 for a locking cursor over a join. The test now demands that refusal. |
| `old_sums_are_renewed_once_the_upgrade_is_final` | Odd seeds restarted the cluster and ran a repairing check. Now no seed does. It also demands exactly one renewal. | **In part.** The restart has its own, stricter test. The repairing check is no longer run. | A repairing check that fails to renew old sums, or reports them as problems. |
| `known_issue_the_renewal_of_old_sums_outlasts_a_restart` | It lost its prefix and must pass. Every seed restarts. A twin has an absent mirror. | Stricter. | Nothing. |
| `known_issue_a_resync_spares_a_last_copy_that_reads_as_zeros` | It lost its prefix and must pass. Same body. | Stricter. | Nothing. |
| `known_issue_a_close_after_an_error_is_skipped` | It lost its prefix and must pass. Same body. | Stricter. | Nothing. |
| `known_issue_a_write_that_is_cancelled_leaves_an_older_cursor_where_it_was` | It lost its prefix. It cancels three times and reads to the end. | Stricter. | Nothing. |
| `known_issue_a_cursor_that_locks_passes_over_rows_that_were_added_since` | Split. The old case (a row after the last) must pass, with two kinds of cursor and two levels. A row among its own is the new known issue. | Stricter. | The known issue stops at its first refusal, so its serializable half does not run. |
| `known_issue_a_cursor_that_locks_shows_no_later_rows_of_its_other_tables` | It lost its prefix and has nine queries. The old query has `<=` for `=`. Any change to a table that it reads may now give 40001. | Stricter on wrong rows. **Weaker on refusals:** the old body demanded success. | A cursor that is refused after every change to its other tables. A new test covers one such case. |
| `known_issue_an_undone_change_of_a_tables_schema_waits_for_no_later_lock` | It lost its prefix and must pass, with the same statements and lock. A routine's undone write is the new known issue. | Stricter. | Nothing. |
| `a_write_that_was_rolled_back_waits_for_no_later_lock` | It names the lock mode that was the default. | Yes. | Nothing. |
| `an_interrupted_replay_waits_no_longer_and_leaves_no_false_savepoint` | The wait comes from a routine's undone write, not an undone `ALTER`. The other lock is `EXCLUSIVE`. | Yes. It still demands 55P03, so the wait must happen. | A replay that waits to change a schema, or behind `ACCESS EXCLUSIVE`, is no longer interrupted here. |
| `a_timeout_limits_a_replay_that_the_same_message_causes` | The same change. | Yes. It still demands each timeout's code. | The same. |
| `a_savepoint_survives_a_cancel_that_meets_a_replay` | The same change. | Yes. It still demands 57014. | The same. |
| `a_replay_is_not_held_to_the_timeouts_of_its_statements` | The same change. | Yes, but it never checked that `COMMIT` waits. | It passes with no wait at all. Once the routine's known issue is mended, it will test nothing and stay green. It should demand that a second has passed. |
| `nor_does_one_that_has_gone_back_on_a_hub` | It also demands that the transaction came back from the hub. | Stricter. | It shows that the rollback runs at the origin. So no rollback on a hub is tested, despite the name. |
| `only_debezium_may_signal_after_its_chunk_has_changed`, `a_reader_with_read_committed_may_signal_after_its_chunk_has_changed` | Their signal table had one column. Now it has the three that the new rule accepts. | **No.** The first would fail with its old table. | **It does hide a regression.** With a fourth column, an enum or an audit trigger, Debezium's incremental snapshot skips rows and reports success. That was shown on real processes. |
| `known_issue_a_literal_time_is_read_at_other_moments_than_in_postgresql` | One commit took out the case of `ANALYZE`. A later one put it back. | Yes. It is as it was. | Nothing new. |
| The helpers `log_in_as` (limits of clients) and `start_reading` (feed) | Each was split in two. They send the same bytes. | Yes. | Nothing. |

### Three tests as they stand

Their earlier forms are not in the patch, so they were not compared with them.

| test | change | as strict? | what it could hide |
|---|---|---|---|
| `known_issue_a_slow_report_ends_before_last_leaves_that_their_parents_lack` | It expects a timeout with a quarter of the splits unposted. Its passing twin runs four seeds with none unposted, and one with a drawn share. | **It shows the issue, but guards little.** One late seed of four satisfies it. | A wrong count in another seed, since all failures are joined in one message. A report that never ends, though the known issue says "several times as long". No passing test forces unposted last leaves and checks the count with a longer limit. |
| `a_tree_is_flushed_although_its_spared_runs_alone_are_as_deep_as_it_may_be` | Only two of eight seeds must be deep enough when the site is out. All eight must flush within 90 s. | Yes for its claim, as long as two different seeds are deep. **The guard is loose.** | The counter counts runs, and the simulator runs some seeds twice. So one deep seed can count as two. Depth is read before the insert, so a later compaction could still make room. Any growth of the runs counts as the flush. |
| `no_built_in_function_is_added_without_its_level` | It demands the exact counts 403, 101 and 25. The one function of level 5, `row like`, is in `added_at`. | Yes, as a reminder. | Raising a count passes without an entry in `added_at`. One form added and one removed cancel out. Aggregates, window functions and `generate_series` are matched by name elsewhere, and are not counted. |

Since then the deep seeds of `a_tree_is_flushed_although…` are counted by seed.

# Fault tests that changed for 0.2.0

Each list is its author's. The verdicts of the second readers are in the reviews of [the vote disks](review-of-the-vote-disks.md), of
[locks and sequences](review-of-locks-and-sequences.md), and of [upgrades and commits](review-of-upgrades-and-commits.md). For most deleted tests of the
logs and disks, the reader compared only the names. The diffs of the lower layers' seeds, and of the whole stack's in `disks`, `drains` and `lanes`, were read and
found as strict. Of its other seeds and of the audit, only these lists were read.

## The logs

All in "Keep every log on a quorum of the vote disks" unless said. Paths: crates/redo/tests/redo. Clusters of two disks have ONE seat now, so every scene moved to 3 or 5 seats.

| test | why | covered now by |
|---|---|---|
| hedge_logs.rs (7), ends::{a_ring_without_its_hedge_logs, a_crash_in_a_hedged_write} | hedge logs are gone | slow.rs (a paused host holds up no commit: 50 ms, was 200; nor a reader) |
| lone_copies.rs (31, with 5 known issues), ends::the_only_copy_of_a_log_cannot_go_back | no lone copy, note or receipt | lies.rs: drop beside rot (5 seats whole; 3 seats wait, error, still an error after a restart, give-up), drop + restart + blank, never acknowledged, dropped filler (both laps), directory that dropped a log, full ring that dropped its cut; budget.rs; src/quorum/tests.rs |
| set_aside.rs (6), ends::a_resync_keeps_blocks | no resync touches a ring | damage::a_check_mends_the_blocks_of_an_earlier_life, lies::a_log_outlives_all_the_disks, lies::a_directory_that_has_dropped |
| cold_starts.rs (3) | missing_witness is gone | lies::a_disk_that_goes_back_in_a_cold_start, lies::on_three_seats |
| ends.rs (the other 4), damage.rs | ported to `Scene`; same assertions. "even the last block" is merged into a_block_lost_on_every_copy; "rot of one copy beyond the end" into a_dropped_filler and budget.rs | damage.rs |
| liar.rs | shapes with one vote disk replaced by 3 and 5; `has_an_excuse` replaced by Budget::judge. The one excuse kept: the liar went back as the last disk of a PAIR. Its budget counts seat changes over the whole run, so it is lenient about stops; silence always fails | itself; budget.rs is the strict one |
| faults.rs | `copies_are_equal` dropped (a returned disk may lack a sealed log); runs 3 and 5 seats | lies::a_block_that_a_sealer_has_found_on_one_disk (planted SealerLeavesLoneBlocks) |
| space.rs | block payload 3870, ring has 59 usable blocks of 64 | itself |
| audit: kill-behind-hedge-log -> kill-ahead-of-vote-disk; slow-disk and kill-machine aim at new probes; kill-machine-and-lose-writes makes ONE vote disk drop writes (was: the one surviving copy) | mechanisms gone; all three surviving copies lying is outside the budget | themselves |
| pages one_bad_disk::rot_in_pages_and_their_sheets_... ("Search a dead log...") | WEAKER on three seats: log blocks are no longer rotted there. Rot on one disk while others leave is two faulty groups, which the budget lets stop (seed 4 did: rot after the log's end, a second disk gone with the writer). Five seats unchanged | redo budget.rs (never silent there) |
| pages standbys::a_standby_that_has_skipped (same commit) | an Lsn no longer counts padding, so it writes until the log is long enough to be skipped | itself |
| instance scrub.rs (same commit) | finds the last log blocks by their labels, not by Lsn | itself |
| storage mayhem.rs share/verify ("Tear blocks between sectors...") | an opaque database block whose write was cut short may be torn: each SECTOR must be among acknowledged..=sent. Plain files are still judged whole | itself |
| instance backups::once_the_redo_has_wrapped ("Report only whole records durable...") | packed redo no longer lapped the ring in 40 updates; now 140 | itself |
| instance backups::overwrite_page (same commit) | erases the marks with blank editions; zeros are damage now | itself |
| redo scene::move_seat ("Wait for a seat's last move") | harness panicked on a stale map in 5 of 5,000 seeds (the seat moved twice); it now waits for the rebalancing to end | itself |

## Metadata, marks and checksums

Commits: A = "Keep the metadata, marks and checksums on the vote disks", B = "Delete receipts, labels and notes", C = "Judge one bad disk by the budget".

| test | commit | why | covered now by |
|---|---|---|---|
| storage metadata.rs: six tests on two disks (only_online_copy, so_is_a_change_dropped, other_returns_blank, takeover_does_not_wait x2, only_that_copy_took) | A | no lone copy | a_change_outlasts_one_disk_that_drops_it..., a_dropped_change_is_found_after_its_server_has_restarted..., the_word_of_one_disk..., a_disk_that_has_yet_to_catch_up..., one_that_died_with_the_control_node...; budget.rs |
| storage metadata.rs: the other damage tests | A | five copies; new header offsets; no confirming frame | themselves |
| storage plain.rs, rollbacks::a_growth..., rot::a_disk_keeps_its_last_good_copy...: two disks | A, B | three votes are needed | same, on one pair plus a vote-only disk |
| storage plain::damage_to_the_checksums_loses_nothing | A | WEAKER LAYOUT: rot + rollback is two faults, beyond three votes | same on five votes |
| storage absences.rs | A | registers replace `vouches` | rewritten, plus two tests |
| storage rot::what_an_earlier_database..., pages last_copy::grow_onto | A | need extents on half a pair | plant AllocateOnHalfAPair to set the scene |
| storage rot.rs, moves.rs (LABELLED) | B | BlockFormat::Log is gone | same on Versioned; two expect a stray where Log gave zeros |
| storage files::a_full_disk_group... | A | no MetadataFull | expects NoSpace, and counts the metadata's growth |
| storage mirror/receipts.rs (3), reshape::the_receipts_of_a_log...; disk no_label_outlives... (2), labels' and notes' unit tests | A, B | mechanism deleted | registers.rs, metadata.rs, budget.rs |
| pages set_aside.rs, all | A, B | 2 and 6 disks became 3 and 5 votes; the known issue passes. the_wait_for_a_sheet_* now need trust_damaged_marks (rule 6) | themselves |
| pages witness::a_lost_mark_takes_every_copy..., a_crash_in_the_first_write_of_a_sheet... | A | marks are never worked out; storage writes first sheets | a_lost_mark_is_never_worked_out..., an_operator_can..., new_pages_are_blank... |
| pages one_bad_disk: sectors_that_heal, two_failure_groups | A, B | WEAKER on three votes: the operator trusts marks first (two faulty groups) | also run unaided on five votes |
| instance files::scribble, known_issue_a_plain_file_outlives... (deleted) | B | journal/checks/seed-8303661.md | one_bad_disk |
| instance one_bad_disk: swap's excuses, LostPages | B, C | judged by the budget; LostWrites always | itself, five_vote_disks_outlast_all... |
| instance one_bad_disk: rot, rot_before_outages, lose_writes_without_mirror | C | WEAKER: rot in logs/metadata plus other disks leaving is beyond the budget (2 of 70 fresh seeds then needed --give-up-damaged-log-ends). Now either other disks leave only within the budget, or those files are spared | beyond the budget: storage, pages and redo budget.rs |
| storage::testing::DiskFaults | Let the last current vote disk refill the others | seed 12109 zeroed checksums that were already garbage, and read zeros | known_issue_zeros_over_a_block_and_its_checksums_are_an_error |

## Seats and levels

Commit "Judge cold starts by the seats, and forget single copies of logs" (the verdict's count of three log copies is deleted; seats replace it):
- cluster verdict `a_cold_start_goes_on_only_if_two_copies_of_every_log_are_left_or_the_operator_says_so` -> `..._only_with_three_seats_or_with_two_if_the_operator_says_so`. Two missing groups no longer force a wait (budget row 2).
- cluster verdict `only_a_cold_start_keeps_a_restarted_disk_online_for_the_second_copy_of_a_log` -> `a_restarted_disk_keeps_its_seat_online_for_...`: the seat stays, the pages resync.
- cluster verdict `a_cold_start_without_one_disk_does_not_wait_because_another_has_kept_running`: disk 6 (no vote, mirror kept running) now resyncs; it also asserts that all seats stay.
- instance `known_issue_a_disk_restarts_as_its_mirror_is_lost_while_a_third_is_behind` -> `service_goes_on_if_...`: passes, and must serve.
- audit `OldDiskWithoutTwo` no longer forbids serving while two are late (one liar + two that show); every answer is still judged. LESS STRICT by design: check this one.
Commit "Let upgrades roll...": transport `fuzz_greetings` accepts any offer that covers ours; `another_version_is_told_ours` sends 0xff,0 (0xffff is now a range that covers ours). The audit's RollingUpgrade now installs a build that poses as level 3.
Commit "Count no blank vote disk...": the test helpers `give_up_missing_disks(n)` name the newest fenced epoch and all disks.
Commit "Judge cold starts...", instance disk_waits: `a_machine_that_dies_...` no longer asks for the two probes of receipts (deleted); `status_names_the_disk_that_a_recovery_waits_for` -> `a_recovery_does_not_wait_for_one_vote_disk_that_dies_as_it_begins` (same fault; it must now serve). That status names a waited-for seat is covered by `votes::a_third_seat_that_is_lost_...`.

## Locks

All in "Replace the row queues and advisory rows with locks that exclude", unless said.
- transaction fairness::transactions_that_queue_for_a_row_never_conflict: deleted with the queues. Now remote_sessions::each_holder_of_a_row_sees_the_last_and_none_fails, row_locks::a_waiter_reads_what_the_holder_has_committed.
- fairness::a_deadlock_ends_with_one_winner: deleted. Now row_locks::a_deadlock_of_rows_fails_one_unless_it_can_be_undone_unseen.
- fairness::a_commit_keeps_no_room_in_the_log_while_it_waits_for_a_holder: deleted. A commit no longer waits: it returns Locked, and `propose` withdraws its supplies on every return.
- queue/table.rs unit tests: replaced by locks/src/table/tests.rs (leases and urgency are gone).
- remote_sessions::an_idle_holder_keeps_whole_transactions_waiting_only_once_and_briefly (P58, overtaking): deleted. Now row_locks::a_silent_holder_loses_its_session_….
- remote_sessions::clients_that_lock_in_order_…, nothing_sent_under_an_advisory_lock_…: their pauses for "others learn that the table is locked" removed (stricter); probe renamed.
- audit clients/holders.rs (P58): judges L10. Overtaking is now an objection.
- instance shape.rs: the two draws for queue_lease and queue_check_interval now set remote_idle_limit and lock_report_interval.
- Tests in which one client changed a row under another's open UPDATE now SET defer_updates, and are otherwise the same: transactions::{a_blind_update…, a_transaction_fails_if…, a_replay_draws…}, remote_sessions::nothing_sent_under…, large_work::memory::a_loop_of_updates… (else L11), rights::a_role_gets_no_place… (renamed; WEAKER by default: a role now holds the rows that a definer routine changed; holds.rs tests bound that).
- Tests in which LOCK overtook an open INSERT now undo that INSERT first, so the replay still meets the hold: waits::{a_replay_is_not_held…, a_savepoint_survives…}, replays::a_timeout_limits….
- ledger: clients lock accounts in random order, so 40P01 now counts as a refusal, as in PostgreSQL.
- schema::a_parent_and_its_child…, loads::batches_are_committed…: the second party now waits (23503 / 55P03) where the first got 40001.
- replays::arguments_are_read_in_the_zone…: second half gets 40001 by L11. reruns::all_runs…share_its_timeout: an UPDATE before a sleep no longer loses runs, so it uses INSERT … SELECT.
- large_work::holds: "am I under a hold" now asks pg_locks for ExclusiveLock; a_routine_excuses_neither… expects 25P03 for 57P01 (same 4 s bound). rights::a_role_pays…: 54000 for 53200. workers_skip…: a sorted LIMIT is no longer 0A000.
- shortcuts::a_batch_whose_table_is_truncated…: TRUNCATE now waits for an open inserter, so the batch's rows are undone first; its assumptions about the dropped tree still go to the hub.
- instance bounds::a_release_that_is_blocked…: a release no longer needs the disks, so the master is also paused (buggify off, so that it is known). table_versions::an_open_transaction_notices…: sets defer_updates, else L11 gives 40001.
- instance drains::a_commit_that_waits_for_a_row_…: the payer sets defer_updates, as an UPDATE now locks at once and its COMMIT would not wait.
- instance stalls::a_waiter_for_a_row_goes_on_as_soon_as_the_hub_has_left (renamed): it expected the lock to be LOST with the hub. Now the waiter must not overtake, and must go on promptly after the holder's end.
- That drains test now expects 57P03 and no effect (it used to overtake the holder and commit). WEAKER: it no longer exercises wire's PATIENT_LAST_CALL.

## Sequences and table locks

All in crates/session/tests/simulation unless said; commit "Draw sequences at their masters, and give LOCK its modes".

| test | why | what covers it now |
|---|---|---|
| surplus.rs (deleted) | the mechanism is gone | sequences crate: counter::a_block_goes_back_only_once, order.rs |
| contests.rs -> reservations.rs | holds on sequences became pauses: probe renamed; `…holder_dies` sleeps BETWEEN nextval and setval (setval is immediate now); probe "narrowed a turn" gone with make_way_in | same assertions |
| contests::a_role_holds_a_sequence_only_if…, known_issue_any_role… | any role reserves now | any_role_can_reserve_a_block_beside_steady_draws (success AND the 250 ms bound) |
| sequences::known_issue_the_last_draw_of_an_instance… | exact now, EXCEPT if the dead instance is the busy master (as PostgreSQL after a crash). The old test's own scenario is that exception | the_last_draw_of_an_instance_is_seen_after_it_has_died (3 cases) |
| sequences::a_role_that_may_not_draw… | dropped the assertion that looks are slowed | rest unchanged |
| sequences::last_value_…_cycles | 393 -> 394 draws: it counted on a stock's gap | same |
| sequences::a_second_run_draws_after…, a_value_that_was_shown_survives_* (2), shown_values::an_open_transaction_shows_no_serial… | open UPDATE/INSERT now blocks the other client, so the race uses no lock; an unshown stale key is 40001 (L11), not redrawn | same tests |
| sequences::no_row_comes_in_below…, a_sequence_that_is_altered…, a_sequence_hands_over…, sequence_places::a_restart_further_on…, shown_values::an_insert_that_comes_after_a_reload…, replays::a_load_follows_a_sequence_that_is_restarted | one side now waits, as in PostgreSQL | same, with waits_for |
| sequence_places::a_whole_transaction_reserves… | sleep moved between the two calls | same |
| shown_values::a_transaction_that_cannot_run_again_reserves…, …that_has_set_a_row… | 0A000 and 40001 are no longer given | stricter |
| shown_values::a_sequence_that_has_handed_its_place_over…, an_open_migration_that_locks_nothing… (deleted) | guards are gone; a handover that locks nothing races, as in PostgreSQL (WEAKER than 0.1.0; in CHANGELOG) | a_sequence_stands_still_from_its_handover_on… |
| large_work::holds::a_count_that_rests_on_a_hold… | plain LOCK now bars readers: IN EXCLUSIVE MODE | same |
| loads::a_table_is_emptied_loaded… | an insert now waits for an open TRUNCATE | table_locks::an_insert_waits_for_an_open_truncate… |
| large_work::table_versions (SCHEMA) | a row with a repeated serial key may not differ in a replay, also with defer_updates: pay() draws no key | same assertions |
| instance tickets.rs | probe and planted bug of pending setvals are gone | probe "skipped a setval…", bug RerunsRepeatSetvals |

## The redo record

- tree `check::a_page_that_is_both_in_a_tree_and_free_is_found` ("Send a batch as a proposal…"): frees the root's child 0, not child 1. With 150 seeds, two had a root with one child, and the set-up panicked. Same assertions.
- tree `split::an_update_logs_only_the_bytes_that_changed` ("Log each row as its page's redo…"): now only for entries that are no rows (decision 16 logs rows whole). The proptest beside it now also asserts that each row is logged once.
- tree `fuzz_tree_pages`' helper compares a cell's key and value, not its bytes, since an insert now encodes the lengths anew.
- instance `shape.rs`, session `loads.rs`: the same setting and switch under their new names.

## Formats

- `formats::unknown_formats_are_refused` ("Forge a log of an unknown format sector by sector"): the new log blocks have a salted checksum in each sector, so the test found none. It now forges every sector; its assertions are unchanged.

## The audit

Commit "Judge locks and draws in the simulator and the audit":
- STRICTER: trade `balances` enters by number on all instances; `reservations` demands real-time order of draws for rows too; `scripts` no longer excuses 40001 for a flushed statement (overtaking is gone).
- STRICTER: FATAL 25P03 was a lost connection (unknown); it is now a refusal, judged by NoEffect, and earned only by a request that lasted 0.25 s.
- My own new judge, after its first run: draws of an inserter of a key are not ordered against those of a rival inserter that rolled back (no two commits; PostgreSQL would order them). Overlap of the two is still judged.

## Seeds that were picked by hand: the lower layers

All in "Force the faults that hand-picked seeds once found". No limit or assertion changed.

| test | was | now | shown by |
|---|---|---|---|
| cluster late.rs: if_blocks_are_as_late, one_connection_that_is_reset, the_nodes_start_cold | seed lists that chose a lateness | the same variants as a parameter, seeds 0..2 each | pass |
| cluster late.rs: four tests on `5..6` | seed 5 meant "all, 5 s" | OfAll(WORST), 0..2 | pass |
| cluster disks::when_every_disk_restarts | 0..6 + 7 seeds (half-open connection, stale answer) | 0..6; so_it_does_if_one_owed_a_node_an_answer forces the half-open connection and asserts a new probe; so_it_does_if_the_first_is_back (outage under 0.3 s, 0..12); verdict unit test a_restarted_disk_is_not_judged_by_an_answer... | prod removed: 3 of 6 seeds fail (old list: 1 of 7). Stale-answer guard removed: NO simulation fails, old seeds or new, hence the unit test, which asserts both sides (not run with the guard removed) |
| storage mirrors::a_disk_that_merely_restarted | 0..8 + [50, 88] (a read before storage adopts the view) | 0..10; reads at the view, asserts that probe | catch_up removed: 10 of 10 fail |
| routing ledger: a_hub_that_dies_just_after, clients_of_survivors | seeds with forwarding on | forwarding is a parameter; 0..6, 0..24 (as many runs) | pass |
| routing ledger::every_answer_is_true_under_faults | 0..32 + ONCE_FAILED | 0..39. Nothing is forced HERE | that bug is the planted BeforeImagesAskedOnce, which transaction rules.rs forces and catches (read, not run) |
| storage registers::no_resync_move_or_check_copies... (commit "Move no seat unasked...") | no hook | registers an empty hook, which a move with a ring now needs | pass |

## Seeds that were picked by hand: the whole stack

All in "Force the scenes that chosen seeds used to give", unless said. No bound or assertion was loosened. crates/session had no chosen seeds.
- reports::a_slow_report_passes_rows…: same seeds; "split is not posted" forced off (asserted). Its known_issue twin (was 18..20) and known_issue_a_check_catches_up… (was 5..7): 0..2, forced at 1/4, asserted fired. NOTE: with the site armed the first does fail; that is the known issue.
- reports::a_reader_that_the_last_leaf_outruns… (was 14, 20): no split posted, reader lags 3 ms; each seed asserts "a leaf outran a reader".
- lanes::…however_late_the_heartbeats_are (was 10..12): 6 seeds divide the same range of lateness; asserts a new probe.
- lanes::the_end_of_a_queue… (was 1,3,5,19): 8 seeds divide the phase; victim not the hub, as before; asserts a new probe.
- lanes::known_issue_…a_page_that_it_is_writing (was 7001..7024): dirties the page, starts a checkpoint, waits for a write in flight.
- lanes::an_instance_that_is_late… (was 1..2, lucky 2 in 3): 3 seeds; the victim checkpoints first, which excludes that known issue. It and two known issues name their victim.
- disks::a_change_of_disks_beside… (was 0, 2): three seeds, one for each kind of change.
- seeds_that_once_failed_pass -> every_promise_is_kept_in_more_seeds, 32..103 (71 as before).
- drains::a_drain_does_not_wait_for_dropped_tables… ("Count trees only once the masters have theirs"): takes a lock first, so the masters' permanent tree is in `before`. Same equality.
- conclave upgrades::after_kills_disks_are_upgraded_only_once… ("Carry what the old logs…"): "killed" now upgrades and must give recovered.txt. Refusal is still tested by a_commit_that_is_only_in_a_hedge_log_is_not_dropped.

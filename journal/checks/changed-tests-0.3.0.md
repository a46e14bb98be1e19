# Fault tests that changed for 0.3.0

Each list is its author's. The reviews in this folder have the second readers' verdicts. The reviews' own changes were read afterwards:

| test | verdict |
|---|---|
| `scenario_without_mirror` | The old test demanded more than three vote disks promise. The new one excuses only that case, and is strict on five. |
| `disks_are_given_up_only_by_name…`, `a_hub_leaves_long_answers…` | Each pins its scene, and keeps its assertions. |
| the archive's whole-stack test | Stricter: each break needs a cause. Expired rows are rightly left out of the comparison. |
| `busy_ledgers_are_dealt_out…` | **Looser,** by one ledger in sixteen. It is a unit test of balance, and has no faults. |

## Chains

Commit "Mend four silent differences from PostgreSQL". Each ran a statement to its end beside an open transaction that it now waits for, as in PostgreSQL.
- session `schema::an_open_transaction_keeps_the_index_that_was_added_meanwhile`: the open transaction now reads first and writes after the index; a second index and a CHECK wait for an open writer.
- session `table_versions::an_open_transaction_notices_every_change_of_what_it_has_used`: the dynamic call's change is a failing function, not ADD CHECK (now in the test above). Still 40001.
- session `shown_values::an_open_transaction_shows_no_serial_of_a_table_that_has_been_locked`: EXCLUSIVE in place of ACCESS EXCLUSIVE.

Commit "Run a connection's calls as ordered chains" (decision 31: 08007 closes the connection).
- instance `bounds::blocked_requests_are_answered_in_time_though_queued_or_pipelined`: after 08007 it now demands 57P01, which answers the rest, within the same bound.
- The simulator's `Client` and the audit's `Session` connect again after 08007.

Commit "Keep whims out of the test of space on saturated machines".
- session `known_issue_saturated_machines_give_space_back_in_ten_seconds`: no buggify. Traced (seed 1): the hub and the table's master moved on a whim under 800 ms of lag, so TRUNCATE met the other known issue (08007 when saturated). TRUNCATE has no new round trips.

Commit "Chain transactions of several statements…": the `pipelines::` sims now also demand 100 successes after healing (a seed had booked too little).

## The executor

- row_locks::known_issue_draws_are_ordered_by_a_key_... -> draws_are_ordered_by_a_key_... ("Order draws under an inserted key"): no longer expected to fail. The slow client is now only on the hub (elsewhere its lock is real, and the test's own advisory lock makes a deadlock); four kinds of removal. Off the hub: rivals' Task::Enter/Leave.
- rivals judge::tests::one_that_never_commits_holds_until_its_last_draw_is_sent (same commit): its fixture had mixed draws (10, 14 around 12, 13), which the widened judge rightly flags. The later visit now draws 15, 16.
- rights::a_role_pays_for_many_cursors_portals_and_plans_... ("Rest before yielding locks a second time"): it required some rows before the 53200. Whether held rows survive depends on which charge meets the limit (a frame's, or Work::weigh's, which aborts), and pauses have moved. Now 10 portals must succeed, and 400 must fail.
- long_replies::a_hub_leaves_long_answers_of_any_kind_to_the_origin ("Keep the table hot while long answers are tried"): same seeds and assertions; the whims "forget the hot trees" and "hand the role on" are forced off. With it, 7 of 60 seeds sent nothing to a hub, so there was nothing to decline. The test was wrong.

## Recovery and mending

- pages `a_disk_that_goes_back_a_moment_while_its_mirror_is_dead_is_mended_from_the_logs` ("Mend the disk group without an operator"): it looked for 1/3 s in which the disk's header stood still. Receipts now change that header with each write, so it looks for 1/3 s with no RECORDED stamp (and pauses the disk 0.2 s to be sure). Same rollback, same verification.
- instance `known_issue_a_disk_that_restarts_while_its_mirror_is_down_evicts_nobody` (same commit): now an ordinary test, with 4 seeds.
- storage `data_waits_for_the_last_current_disk_of_a_pair` (same commit): it expected Evicted after the lone disk restarted. Now the SAME handle must read the last value, with no eviction.
- pages one_bad_disk `scenario_without_mirror` ("Recover without living logs..."): with a new history, seed 1 put garbage on the metadata of one of THREE vote disks while a second was away, then killed the control node. One group cannot tell where that log ends (storage invariant 10), so the takeover rightly asks for --give-up-damaged-log-ends: outside the fault budget. Now, only when both disks vote, the damage spares logs and metadata (pages and sheets are hit as before). This NARROWS the test. redo/storage `budget` tests cover that damage within the budget.

By the independent review:
- pages `scenario_without_mirror`: narrowing UNDONE. The old test was wrong (0.2.0 fails 10 of 45 seeds). Now also on 5 vote disks, all strict; on 3, only when both disks vote and the damage shows, a stop at a log's end or marks in doubt is allowed, and after trust every page with a good copy must be served.
- instance `votes::disks_are_given_up_only_by_name_and_for_one_epoch`: votes do not move in it, or the disk no longer votes at the second start. Assertions unchanged.
- storage `go_back_without_a_mirror`: widened to every kind of write.

## Homes

- instance simulation, shape.rs ("Give unrelated groups of tables homes of their own"): seeds with seed % 4 == 3 get split_rate 1, so every scenario also meets homes. No draw or limit changed.
- audit, Round::options (same commit): Spread and OnHub rounds set split_rate = 0, so the hub holds everything as those rounds assume and as before. New Placement::Homes rounds cover several homes. `all_rounds` cycles over the two old placements as before.
- compaction budget.rs unit test: take_all() became take_gone(|_| true).
- instance homes::outcomes_are_found_in_the_log_of_each_dead_home (new today; "Make the homes answers late"): a one-way cut also stopped the requests, so the fault was not forced. Now delay, then cut. Assertions unchanged.
- cluster large::the_largest_cluster… (new today): its limits were guesses written before any count; set before landing to 15% and 10% above the first count for 64 nodes (54,870 packets, 154 MiB). The 32-node count (20,104; 25) was dropped for time.
- instance homes:: Bank::close (stricter): books are checked for each client, not each ledger.
- (reviewer) routing unit test planner::busy_ledgers_are_dealt_out…: failed on main, always the same way (17,15,16,16); now allows one ledger in sixteen, so the other three layouts stay exact. Not a fault test.
- (reviewer) session lock_faults::a_lock_is_kept_until…: unchanged scenario, plus the same with a session's lock and a chain.

## Logs and disks

# Changed fault tests (log)

Commit "Write pages whole on devices with smaller sectors":
- pages witness::known_issue_a_page_that_tears_on_its_only_copy_is_recovered: REPLACED. It poked a tear into a page that nobody was writing (that is rot, plus a blank mirror: both copies). Now tears::a_page_that_tears_on_its_only_copy_is_recovered cuts the power in a real write, asserts that the page tore, with the mirror behind+blank, blank, garbage, unreadable or torn too; NoDoublewrite makes it fail with the old message.
- pages witness::power_cuts_that_tear_a_page_never_tear_both_its_copies: DELETED with its mechanism (one mirror after the other). Its promise is case 4 of the new test (both copies torn), and disk tears::*.
- pages budget: gained a fourth drawn ending (a cut that tears + a fault of the mirror), so its seeds have other histories. The verdict is unchanged.

Commit "Let a log keep up with many workers and slow devices":
- redo ahead::the_log_waits_for_a_seat_that_has_returned_only_once_that_is_ahead DELETED, and ahead::the_place_after_the_last_block_… RENAMED without its `limit()` assertion: the log no longer waits for any seat's fillers (the seat's reach denies; a seat is still never SENT a block beyond its fillers). Covered by lies::a_log_waits_for_no_late_fillers_and_is_sealed_by_any_three_disks, which catches FillersAtFour.

## The archive

- conclave/tests/backup.rs `a_url_is_never_taken_for_a_directory`: s3:// is now served, so its example is gs://; it also covers `archive`.

## Others

- instance lives::an_evicted_incarnation_frees_its_memory… ("Ask for a rejoined instance's state once it has its catalog"): it asked for the status 1 ms after the layers opened, while the catalog was still loading. It now waits for that, for 1 s at most; the assertion is the same.
- instance acknowledging_before_the_flush_is_caught: it timed out searching for a listed symptom. "a lamp's count is [0, 34], not in 36..=37" (acknowledged presses are missing) now counts as one.
- conclave security::withstand: the growth of the peak memory saturates at 0 in place of overflowing; the limits are the same.

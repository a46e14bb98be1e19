# Existing tests that the fixes for large work changed

Only one was changed, and an independent review found it as strict as before.

- `crates/instance/tests/simulation/client.rs` accepts SQLSTATE 72000, but only once some member has given up a snapshot for lack of memory.
  That refusal used to be 40001, which the same client accepts from anybody at any time. It still counts as a refusal, so the oracle
  still demands that the transaction had no effect. No limit, timing, workload or seed was touched.

One new test is weaker than its first form: `the_disks_get_back_what_a_sort_has_spilled` allows 1 MiB to stay, since spills
smaller than an extent go into the file of pages. Without the fix 48 MB stayed, so it still shows the bug.

## With the later fixes

An independent review compared these with their old forms.

| test | verdict |
|---|---|
| `a_load_that_a_flush_meets_is_whole` | Stricter: the load may no longer fail. Its probe is the same race on the new path. |
| `writers_that_outrun_the_spills_wait_for_them` | Sound. The half that went demanded the bug. The other half now holds for every snapshot, under the same load. It follows that a report can slow writers, which docs/guarantees.md says. |
| `a_snapshot_stops_no_writer_when_no_more_may_be_spilled` | The same, without a call that no longer exists. |
| `savepoints_that_stay_do_not_limit_the_number_of_batches` | The same body, which must now pass. |
| `stalls::a_new_table_is_loaded_while_others_are_created` | The same body, which must now pass. (The review's own change.) |

## With the fixes for `setval` and for copies

Another independent review compared these with their old forms.

| test | verdict |
|---|---|
| `a_transaction_that_cannot_run_again_reserves_what_it_shows` | As strict. It demanded two refusals that PostgreSQL does not give. The draws that were refused must now be distinct, or exactly 2, and the 0A000 within one statement stays. It could not see [a value that an open transaction keeps](../bugs/a-value-from-before-a-reload.md), which now has its own test. |
| `setval_follows_the_rows_that_it_was_computed_from` | As strict about values. The open form committed only because its answered `setval` was still private, which was the bug. It must now get 40001, and the old answer is demanded of the same work sent whole. |
| `a_late_row_is_not_numbered_from_where_the_draft_has_moved_its_sequence` | The same, for its last case alone. In both, an open transaction that used to commit is refused: a cost of [that fix](../bugs/a-setval-was-private.md). |
| `a_block_that_is_reserved_in_two_transactions_is_nobody_elses`, `a_setval_in_large_work_is_seen_at_once`, `a_setval_ends_all_stocks_although_its_transaction_cannot_run_again` | Stricter. Each was an expected failure, and must now pass, in more cases. |
| `a_request_locks_over_a_thousand_tables_one_by_one` | The same body, which must now pass. |
| `known_issue_a_copy_of_a_busy_table_cannot_also_replace_a_view` | Back in its first form. The test that replaced it went with the fix that was undone, and its long form now checks that no writer waits. |
| `a_copy_that_somebody_has_missed_lacks_no_earlier_commit` | Stricter than the expected failure that it replaces: the same history, with ten more ways to look, none of which may wait. |

The fix for a lone client's replay only added tests.

## With the horizon of a scan, and a draft's identifiers

An independent review compared these with their old forms.

| test | verdict |
|---|---|
| `large_work_may_make_a_sequence_while_others_make_tables` | Stricter. The same work must now commit, beside a rival that makes lasting tables and sequences, and its result is checked. |
| `a_role_does_not_take_the_whole_budget_for_parsing` | New. The other tests of `limits.rs` keep their settings. |
| `known_issue_a_check_catches_up_with_a_table_that_outgrows_the_caches` | **Looser, and restored.** The tests that replaced it are sound, but do not hold the parents back. With ten times its limit, [three of its seeds still fail](../bugs/a-report-chases-a-growing-table.md#a-check-behind-unlisted-leaves). |

## With the leap of a scan, and a backup's gaps

An independent review compared these with their old forms.

| test | verdict |
|---|---|
| `a_backup_has_long_work_that_comes_before_its_commits` | Stricter. The same history must now pass. Its setup only gained a role and a procedure. |
| `a_slow_report_passes_rows_that_are_added_in_its_middle` | Stricter. The same load and the same 10 s, and now the count is checked. It passes 20 of 24 seeds; [the rest is a known issue](../bugs/a-report-chases-a-growing-table.md#a-check-behind-unlisted-leaves). |

That review changed one itself: `known_issue_a_check_catches_up…` now runs two of its eight seeds, both of which fail. Its limits and load are the same.
Another review read that change, and found it sound for a test that must fail: it now has two chances to, not eight. Whoever mends the bug must run `0..8` again.
The two bodies in `reports.rs` that moved into functions are the same, with the same seeds.

**`tree`'s `a_check_that_is_slower_than_the_writer…`** demanded that one of its four seeds happen to borrow a node by its key. A quarter of all seeds do, and none of those four did after a change to the stamps had
shifted every history. Nothing in the system had failed. Its seeds, load, limit and oracle stay. That one demand has moved to `the_last_leaf_is_borrowed_by_its_key_and_has_the_newest_row`, which makes it of every seed
(24 were run), and checks what was borrowed. Seed 5 of the old test, which CI does not run, takes over its 10 s, as [a check behind unlisted leaves](../bugs/a-report-chases-a-growing-table.md#a-check-behind-unlisted-leaves) does; it was not traced.
An independent review read this, and found the test wrong and its replacement as strict.

## The first load of the intake test, and an overdue report

An independent review compared these with their old forms, by reading.

| test | verdict |
|---|---|
| `jobs_and_their_rivals_have_a_serial_order` | **The old one was wrong, and this is as strict.** A load that has committed unheard can never succeed again. A duplicate is excused only after an unknown outcome; otherwise it fails at once, where it used to time out. A load in part would differ from the model's digest. The tries, the pauses of up to 0.2 s and the random draws are the same. |
| `known_issue_a_report_is_not_refused_beside_a_writer_of_many_leaves` | Rightly replaced: it only demanded the error. The new test demands the exact rows, a run longer than the request's limit, and a timeout that is heeded. The old body still runs with seed 0, but its seeds 4 and 5 are no longer in `make test`, and this review did not run them. |

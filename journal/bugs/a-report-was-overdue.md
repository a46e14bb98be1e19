# A report got 57P03 beside a writer of many leaves

**How it showed.** In seeds 4 and 5 of `a_leap_misses_no_row_beside_deletes_and_flushes`, which an independent review wrote, a request was given up as overdue with no fault.

**Cause.** A request showed that it is long by nature only by its rows, 128 of them. This one had four, among thousands of leaves of rows that came after its snapshot. Those are taken out below SQL,
so it read batch after batch for 9 s and still passed for a short request that is blocked. Nor did it see a cancel meanwhile. The waves in the log were not the cause.

**Fix.** A scan of a range on a snapshot comes back to SQL after each batch from its fourth (`Transaction::advance_long_scan`). That lifts the deadline, counts as progress, and looks for a cancel or a timeout.
Failures may block it for no longer than before. Both seeds now pass.

**Test.** `reports::a_report_is_not_refused_while_it_passes_many_leaves_of_newer_rows` got 57P03 before. It replaces the known issue's test, whose two seeds take a minute now that they run to their end.

**Not tried.** A sweep of many ranges (`query/sweep.rs`) and the search for orphans (`change/reference.rs`) still count only what they find. Neither was seen to be refused.

**Review.** An independent review found no new bug, by reading alone. The new loop makes the same calls in the same order as `scan_stored`, and rows wait in the cursor, so none is skipped or given twice.
It lifts the deadline only after batches that were really read, and a failure's time is still added up. But the sweep has the same cause: `Lane::read` calls `scan`, and ticks only when that returns.
So such a report with a list on a key's prefix can presumably still get 57P03, and sees no cancel meanwhile. That was not run.

The same scene with `WHERE bank IN (1, 2)`, meant to take the way of `query/sweep.rs`, was run in one seed, and was not refused. So that relative is only suspected, and has no test.

**The sweep (0.4.1).** With a key of two columns the scene does take that way. It was not refused in two seeds, since a sweep lifts its deadline after two rounds. But in one it ignored `statement_timeout` for over 9 s.
Sweeps and the search for orphans now come back after each batch too. The test is `a_report_by_a_list_of_keys_is_not_refused…`; the search for orphans has none.

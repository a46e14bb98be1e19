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

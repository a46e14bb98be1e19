# Existing tests that the fixes for large work changed

Only one was changed, and an independent review found it as strict as before.

- `crates/instance/tests/simulation/client.rs` accepts SQLSTATE 72000, but only once some member has given up a snapshot for lack of memory.
  That refusal used to be 40001, which the same client accepts from anybody at any time. It still counts as a refusal, so the oracle
  still demands that the transaction had no effect. No limit, timing, workload or seed was touched.

One new test is weaker than its first form: `the_disks_get_back_what_a_sort_has_spilled` allows 1 MiB to stay, since spills
smaller than an extent go into the file of pages. Without the fix 48 MB stayed, so it still shows the bug.

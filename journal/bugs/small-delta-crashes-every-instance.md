# A small `delta` made every process panic

**How it showed.** With `delta` under 256KiB in `[tuning]`, `format` and every instance panicked.

**Cause.** The size of a run was clamped between one extent and sixteen deltas, and `clamp` panics if its bounds cross.

**Fix.** A run may always fill one extent.

**Tests.** `settings::tests::however_small_the_delta_a_run_may_fill_an_extent`.

**Cost.** None.

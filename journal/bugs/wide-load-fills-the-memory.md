# Large work had thousands of long values in memory at once

**How it showed.** 286 MiB of documents took 723 MiB to check a foreign key, and 927 MiB to catch an index up. From 4
GiB on the instance would have panicked.

**Cause.** Batches of a patch and of a round were bounded by their stored size, in which a long value is a header of 9
bytes.

**Fix.** Both are cut where their long values would pass 1 MiB, as scans are. The entries that a rebuild defers are
bounded in bytes.

**Test.** In `crates/sql/tests/simulation/large_work`: `long_values_are_checked_and_followed_a_few_at_a_time`.

**Cost.** More and smaller batches for long values.

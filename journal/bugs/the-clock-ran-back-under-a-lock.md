# The clock ran back under a lock

**Found by** an independent check of a record of requests.

**How it showed.** With one clock 50 ms behind, half of the entries that were stamped under one lock were out of order.

**Cause.** `clock_timestamp()` was the machine's bare clock.

**Fix.** Each stamp [rides on the messages](../decisions/651-stamps.md) that pass a lock or a page on. Clocks that differ by over 1 s still show.

**Test.** `the_clock_rises_under_a_lock_although_the_machines_differ`.

**Cost.** Once `clock_timestamp()` has been used, such a message is 15 bytes longer. Where a clock is behind, SQL may measure a short time at half its length.

# The feed sent a total after rows that it had not counted

**How it showed.** An independent review stored the sum of a million entries while another client added more. The feed sent the last few entries before the total that left them out.

**Cause.** Large work that reads other tables than it writes has its place in the serial order at a snapshot. The feed went by the order of the commits.

**Fix.** From level 6 on the feed waits for such work, and sends it at its snapshot. See [840](../decisions/840-large-work-in-the-feeds-order.md).

**Tests.** `feed/large_work.rs` in the whole stack's simulation, and `serial/` among the comparisons with PostgreSQL. Both fail with `DraftComesAtItsCommit`, which is the old behaviour.

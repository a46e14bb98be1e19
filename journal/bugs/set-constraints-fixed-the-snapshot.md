# `SET CONSTRAINTS` fixed the snapshot

**Found by** an independent record of clients.

**How it showed.** After `SET CONSTRAINTS`, `LISTEN` or `UNLISTEN`, the first query of a `REPEATABLE READ` block missed a commit that came before it, or got 40001 after a `LOCK`.

**Cause.** Every planned statement but `LOCK` counted as a query.

**Fix.** Those three and `NOTIFY` do not, as in PostgreSQL. The rest of its list is not planned here. It costs nothing.

**Test.** `refusals::what_needs_no_snapshot_is_not_the_first_query_of_a_repeatable_read`, which was seen to fail.

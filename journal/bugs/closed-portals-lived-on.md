# A portal lived on after it was closed

**Found by** an independent test of drivers and the protocol.

**How it showed.** After asyncpg's `fetchval`, `READ COMMITTED` read old rows, `REPEATABLE READ` got 40001 for a row that nobody had fetched, and 12,000 turns took 18 s in place of 1.5.

**Cause.** `Close` and `Bind` dropped only the name. The transaction kept the portal, and read it to its end before the next write.

**Fix.** A portal that loses its name is dropped by a step, which a replay repeats. If nothing runs before it, that is done between the batches, so that the next is judged without it.
A simple query drops the unnamed portal, and `CLOSE ALL` all, as in PostgreSQL.

**Cost.** The unnamed portal no longer outlives a simple query.

**Tests.** `read_committed_sees_past_a_portal_that_has_lost_its_name` and `a_closed_portal_is_not_read_on_nor_opened_again_by_a_replay` (session).

# A query saw changes that came after its `Bind`

**How it showed.** Found by reading. asyncpg's `await connection.cursor(…)` binds a portal and fetches later. An `UPDATE` in between showed in its rows.

**Cause.** A portal began at its first `Execute`.

**Fix.** Before any other statement, the named portals of queries that are only bound are opened, by a step that asks for no rows (`Names::open_bound_queries`).

**Test.** `protocol::a_query_reads_as_of_its_bind`, whose messages differed before.

**Cost.** Such a transaction stays on its origin, as any with a cursor does. A bad parameter is reported at that other statement.

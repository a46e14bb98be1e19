# A routine's search path held only for its own queries

**How it showed.** An independent review pinned a procedure to a scratch schema. Its `TRUNCATE entries` emptied the caller's table,
and its triggers wrote to the caller's. A bank that set its own path had a hardened `settle` book a transfer in the real
ledger and move the money in a sandbox (`callers-search-path-redirects-settle`).

**Cause.** `SET search_path` was applied only when the routine was compiled. Whatever looks a name up as it runs (callees,
triggers, `nextval`, changes of schema) went by the session's path.

**Fix.** `routine::call` makes the routine's path the transaction's, and restores the caller's on every exit (`CallersPath`).
Other settings that the routine makes stay, and so does a path that it sets for the session, as in PostgreSQL. The analyses that
follow calls ahead of time (`may_write`, `may_watch`, prediction) follow the path too: they had judged the wrong callee's tables.

**Test.** `written::search_paths`, against PostgreSQL.

**Cost.** Each call of a routine with a path of its own copies the session's settings, and the catalog's handle if the paths differ.

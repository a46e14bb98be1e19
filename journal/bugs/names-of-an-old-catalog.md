# A snapshot missed a table that exists, and `LOCK` found one that does not

**Found by** independent reviews of 0.6.0.

**How it showed.** A transaction on a snapshot got 42P01, or a null from `to_regclass`, for a table that was created later. That also hit one that names no level, once a long query had moved it to a snapshot.
And a `LOCK` that had waited behind a `DROP TABLE` succeeded.

**Cause.** Both went by the transaction's own catalog, and nothing looked at the latest.

**Fix.** Before a snapshot is told that a name is missing, the latest catalog is searched for a new object or column of that name (`replay/missing.rs`). If there is one, a transaction that names no level
runs again, and any other gets 40001. Giving 40001 after any change of schema would have failed reports beside temporary tables. `LOCK` looks its tables up again once it has them.

**Cost.** One read of the schema version for each `LOCK`, and for each name that a snapshot misses.

**Tests** (session, `later_requests`). `a_snapshot_is_not_told_that_a_new_name_is_missing`, `lock_does_not_succeed_on_a_table_that_was_dropped_meanwhile`.

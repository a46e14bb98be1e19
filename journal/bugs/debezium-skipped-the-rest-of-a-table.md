# Debezium skipped the rest of a table

**Found by** an independent test of the feed.

**How it showed.** An incremental snapshot of a busy table ended early, with only a warning in Debezium's log.

**Cause.** It reads a chunk and writes its signal in one transaction, and names no level. Here that was serializable, and got 40001 if the chunk had changed.

**Fix.** The connection that it names `Debezium General` has `READ COMMITTED`, as on PostgreSQL, if its role may read the feed. That role's other connections stay serializable, and a stored default comes first. Recognising the signal would not do: the chunk's own query can get 40001 for the query before it.
That brought back [its failing second copy](debezium-never-finished-a-second-copy.md): at that level, a transaction with an identifier ran again from its start when a statement needed a snapshot. Now only that statement does.

**Test.** `debezium_copies_busy_tables_for_a_slot_that_exists`, `debeziums_incremental_snapshot_has_every_row_of_a_busy_table`, `only_debezium_may_signal_after_its_chunk_has_changed`.

**Cost.** A role with `REPLICATION` can get that level by taking Debezium's name.

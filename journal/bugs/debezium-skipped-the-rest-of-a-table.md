# Debezium skipped the rest of a table

**Found by** an independent test of the feed.

**How it showed.** An incremental snapshot of a busy table ended early, with only a warning in Debezium's log.

**Cause.** It reads a chunk and writes its signal in one transaction, and names no level. Here that was serializable, and got 40001 if the chunk had changed.

**Fix.** The connection that it names `Debezium General` has `READ COMMITTED`, as on PostgreSQL, if its role may read the feed. That role's other connections stay serializable, and a stored default comes first. Recognising the signal would not do: the chunk's own query can get 40001 for the query before it.
That brought back [its failing second copy](debezium-never-finished-a-second-copy.md): at that level, a transaction with an identifier ran again from its start when a statement needed a snapshot. Now only that statement does.

**Test.** `debezium_copies_busy_tables_for_a_slot_that_exists`, `debeziums_incremental_snapshot_has_every_row_of_a_busy_table`, `only_debezium_may_signal_after_its_chunk_has_changed`.

**A regression,** never released, which an independent reading found: any role with `REPLICATION` could lose an update by taking that name, against P9.
Now a transaction there that writes by any statement but one of the shape of Debezium's signals runs again as a serializable one, and gets 40001 if an answer has changed. Refusing such writes would break `heartbeat.action.query`.
`debeziums_name_lets_no_other_write_rest_on_a_row_that_has_changed` failed before.

That fix first went by the shape of the table. An independent test showed that a fourth column, an enum or a trigger then brought back the skipped rows. `debezium_may_signal_to_a_table_of_any_shape` has those cases.

**Left,** as a known issue. Such an insert or delete may rest on a row that has changed. Its queries may see different commits, as those of any role do that asks for `READ ONLY` and `READ COMMITTED`. Taking that away brings back the skipped rows.

# 1331. A stream that confirms nothing

## The problem

PostgreSQL takes any stream whose name matches `synchronous_standby_names` for a standby, and `*` matches all. [The import became one](../bugs/import-as-a-synchronous-standby.md).

## Options

1. **Refuse `*`, and look again at each report.** A reload takes effect between two looks, and the next answer then confirms commits that no standby has. It would also refuse a common setup.
2. **Poll with `pg_logical_slot_peek_binary_changes`.** Each call reads the WAL again from the slot's restart position, so a switch would be slow.
3. **Chosen: report no flushed position.** PostgreSQL never counts such a stream, just as it leaves out `pg_basebackup`. The slot then does not advance by itself.
   So the stream is closed every 15 s, between transactions, and `pg_replication_slot_advance` moves the slot to the committed position.

Both the advance and the new stream read the WAL again from the start of the oldest open transaction. A stream therefore lives at least twenty times as long as the advance before it took. It is never renewed behind the fence.

The first two were not built. The third has not been timed under heavy load.

# An independent review of the feed

**Read:** all of `feed`, the replication commands, the change log and each of its callers, publications, exported snapshots, and the collector's part.

| found | seen | now |
|---|---|---|
| [A large update of a key](../bugs/a-large-update-gave-the-feed-a-key-twice.md) sent rows that no client can apply | on real processes | mended |
| [A new primary gave the old one's positions](../bugs/a-new-primary-gave-the-old-ones-positions.md), and its lost slots did not alert | in the simulator | mended |
| [Transactions' identifiers fell](../decisions/515-what-clients-of-the-feed-take-to-rise.md) with unequal clocks | in the simulator | mended, but for a stop of everything with clocks that go back |
| One client's unrelated commits came out of order | in the simulator | sorted within a segment; the rest is in the manual |
| A formula with the feed's functions or types could be stored while release 0.3 might still have to load it | in the simulator | refused until the upgrade is final |
| A dump of a published table with retention did not load | by reading | mended |
| A stream that release 0.3 had begun stood at 0/0, which clients take for no position | by another review | it begins at 1/0; no test |
| The sweep could take the name of a slot that had just been dropped, and so refuse its maker | by reading | mended; no test |

**Held** (`feed/paths.rs`): an insert and a delete of one row, an update that changes nothing, handlers and deferred triggers in contended calls, `COMMIT` and `ROLLBACK` in a procedure,
`SET NULL`, `WITH`, undone `TRUNCATE` and `DROP`, changes of keys and enums, a table that is published under an open transaction, and the life of an imported snapshot. So did tables that are divided into ranges, under faults.
Every write of a table's row goes through `write_row` or `publish_in_bulk`, also that of a lowered statement.

**Run after the changes:** all the feed's simulations, its two tests of the audit, its test of a switchover, and a PostgreSQL subscriber, `pg_recvlogical` and Debezium.
The two longest also passed seeds 100 to 123. By hand, once: a dump that loads, and a restored cluster whose `status` names its lost slot.

**Only read:** retries under `READ COMMITTED`; spilled logs against reclaiming, beyond the test that there was; the bounds on memory and disks.
A large `DELETE` from a published table needs room for its change log, so on full disks only `TRUNCATE` may work. A role with `REPLICATION` can fill the register, and so keep out a new archive or standby.

After `sites open` the same stream goes on if an archive keeps it, so positions may repeat. A client must drop its stored position with its lost slot.

**The changed tests** were compared with their commits. None was loosened.

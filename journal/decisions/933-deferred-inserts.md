# Inserts that are deferred with their updates

With `defer_updates`, a payment that writes entries gained nothing: the entry's key comes from the account, so its lock made all payments queue, and a changed account was 40001.

`defer_inserts` defers those inserts too. It is a setting of its own, and off, since an answered insert may then commit other values than it first worked out.

| which inserts | |
|---|---|
| all after a deferred update | An idempotency key would lose its lock, and a rate could change unseen. It is the planted bug `AllLaterInsertsAreDeferred`. |
| those that have read a deferred row | A foreign key's check reads that row too, so this would be nearly all. |
| **those of a statement that uses a table with a deferred change** | chosen |

A replay reads without latches. It could see an account before another's commit and the entries after it, find its key taken, and so seem to diverge. It now counts as diverged only if its own reads still stand.

Blind payments on *banks*, 64 connections, three runs as in [931](931-threads-for-open-transactions.md) at 20 µs, books verified, none failed:

| | payments a second | p99, ms |
|---|---|---|
| PostgreSQL with a standby | 1,446; 1,842; 1,730 | 432 to 531 |
| `defer_updates` | 1,337; 1,466; 1,436 | 391 to 433 |
| and `defer_inserts` | 4,566; 4,898; 4,968 | 26 |

It is now bound by the hub's processors, like any payment that is sent statement by statement.

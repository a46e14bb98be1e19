# Emptying full disks

On full disks `TRUNCATE` failed with 53100, since it makes the new, empty trees before it frees the old. A `DELETE` too large for the
cache writes its table anew, beside a scratch tree of old keys, and so needs room too.

| option | |
|---|---|
| Empty the tree in place. | There is no undo, and snapshots still read it. |
| Keep the end of the data file back. | Pages reach a split through a pool that all share, so inserts would take what was fetched for a truncation. |
| **A reserve in each instance's pool** (882b489). | 384 pages, filled before any other. It is listed in the node's ledger like all spares, so it outlasts a crash and no format changes. |

Only what leads to pages being freed may use it: the empty trees of `TRUNCATE` and of a `DELETE` without `WHERE`, a restarted sequence's, and
splits of the catalog and of the list of trees. Letting every new tree use it would be simpler, but a client that retried a load would drain it.

The test fills the disks through two instances, restarts them in half of its seeds, empties the table in four ways, and demands that nine
tenths as many rows fit again (`simulation/full_disks.rs`). It found a second fault. To learn whether a table is small, a large
transaction read its first 2,000 rows, whose leaves then had to fit the cache. With wide rows `DELETE` failed with 54000, full disks or not.
A table of more than 2 MiB is no longer small.

**Left.** A `DELETE` with a `WHERE` that changes more than half a cache of pages needs room for the rows that stay; the error's hint says what to do.
An instance that first joins when the disks are full has no reserve until there is room.

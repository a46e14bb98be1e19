# Digests that forget no field, and checks that no flag skips

**Problem.** Five bugs stored wrong rows by two habits. Work was reused under a digest that lacked a later field. And a check was skipped for a reason that a later feature had made untrue.

## Digests and keys

| what is compared | how a field cannot be forgotten |
|---|---|
| a kept load's recipe | `Recipe`, `Modify`, `Context`, `Configuration`, `Table` and `Index` are taken apart with no `..`. `Configuration` can no longer be encoded whole. |
| a table, for the names that a draft alters | The same `Table::definition`. It had lacked row security and `INCLUDE`. |
| a role, for whether a draft's change can be seen | Taken apart. |
| a statement's fingerprint | Taken apart. |
| a draft's lookups, and plans' bases | By addresses and versions, so by no fields. |
| answers | The bytes themselves. |
| empty trees on the tape | They have no layout. |
| an open transaction's writes | `replay::writes`. |

For the writes, these were weighed.

| option | verdict |
|---|---|
| A digest for each statement | Not built. A sum that can never be absent says the same, and fits the two numbers that go to a hub. |
| All columns of an updated row | A bulk update locks no rows, so an open backfill of a busy table could never commit. Only the key and the changed columns count. |
| Leaving out `CREATE TABLE AS` | A temporary table would carry other values into later statements. It counts. |
| For deferred updates, the keys but not the values | Tried. `defer_updates` promises to work the change out again, and a test showed that this includes which rows it finds. |
| Keeping open transactions at their origin below level 5 | Hot rows would crawl until the upgrade is finalized. The old digest travels there, and the new one is used where both runs are on one member. |

## Skipped checks

| where | the reason | verdict |
|---|---|---|
| `setval`, if a draft holds first or is none | what it read stands still | Untrue. Deleted. |
| locks, if the tree is fresh | nobody else has the table | Untrue. `tree_to_lock` asks for its original. |
| the digest of writes, in four cases | it could not be repeated | Deleted. |
| a draft's reads, if it has barred readers from the start | no reader of its tables commits first | Untrue for `READ COMMITTED`. Now checked at that commit. |
| the anchor, for held tables, `SKIP LOCKED`, rollbacks and replays | no answer rests on those reads | Untrue. Deleted or narrowed. |
| stopping early, if a draft holds first | it may keep its place | Stands: `settle_draft` looks at the holds themselves. |
| a draft's locked rows, in tables that it writes | its commit compares them | Stands. |
| a draft's locked parents | their remover has searched its table | Stands, now that forgotten reads count. |
| a watch on a fresh tree | its original is read whole | Stands (`note_use_in_draft`). |
| waiting for a duplicate's remover, in a fresh tree | any change of that row ends the run | Stands. |
| locks and sleeps in a replay | the first run had them | Stands, now that it must change the same rows. |
| lowering | whole transactions outside snapshots only | Stands (`is_ordinary`). |

Those that stand were judged by reading.

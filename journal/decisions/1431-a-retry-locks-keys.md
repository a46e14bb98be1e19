# 1431. A retry locks keys, and not their table

**Problem.** A transaction that changed one quiet row and summed a busy table [stopped all payments](../bugs/one-row-and-a-long-query-stopped-payments.md) for as long as it ran.
Its reads can never be current, so its place is at its snapshot. From then until its commit nobody may read what it writes, and the only such lock was the table's.

| option | verdict |
|---|---|
| Row locks. | They do not keep readers out. |
| Have every instance note what is read meanwhile, and ask at the commit. | It needs no keys beforehand. But a report may read after it was asked, and a dead instance cannot be asked. Not built. |
| A new kind of table lock. | Backups, the feed, standbys, reports and the search for deadlocks would each have to learn it. |
| **The same lock against readers, with a list of keys beside it.** | Chosen. Whoever does not know of the list waits, as before. |

**How** (`execute/src/large/extents.rs`, `transaction/src/locked_keys.rs`). A transaction on the latest rows gets the list with its catalog. `require_premise`, which precedes every validation, answer and export, refuses one that has used a listed key.
Its next attempt treats the lock as a whole one, so no new way of waiting was needed. Without such a lock a payment pays one look at an empty list. Statements stay lowered beside one.

The holder takes its place at its snapshot only if that showed a lock which covers all its writes. Otherwise it catches up, or runs again with more keys. After two such runs it locks the table.

**New keys** may differ in each run, as a serial's do. So the list may name a tree's *gaps*: others may then rely on a key's absence only by committing it.
The holder compares its new keys with the changes since its snapshot, in rounds, and makes the lock whole for the last. Common prefixes of two runs' keys were considered, but for a serial they hold every payment's key too.

**What it costs.**

- A job that updates only after its long query has one more run, without a lock, to find its keys.
- An interactive job in a busy table gets 40001 if a later request changes other rows. It used to commit, by stopping the table. In a table that nobody else writes it still takes the whole lock.
- An independent test found that this is wider. Deleting the same row, or changing an indexed column of it, fails too: naming all index entries of a named row, and the indexes' gaps, should mend that, and was not built. So does a first write to another table, whose replay used to give the same answers only because the payments stood still.
- A retry that read only the tables it wrote used to let reports in. A narrow lock does not.
- Two such jobs on one table still run one after the other.

**Wrong guess:** that any insert may pass locked gaps. One that is answered and then rolled back leaves no trace, and the holder could commit that very key at an earlier place. So only an insert that commits with its validation passes, and interactive payments that insert into such a tree still wait.

**Not done.** The choice is still made in `lose_bulk_transaction` and `await_access_for`, and not in `retry::next`. A change of over 2,000 keys still locks its table. Keys that lie far apart, and draws, still cost a round trip each.

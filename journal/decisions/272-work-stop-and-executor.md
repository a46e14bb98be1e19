# 272. `Work` by lifetime, `Executor` by job

**Problem.** `Work` had three lifetimes, told apart by comments and reset by hand. `Executor` was evaluator, lock manager and sequence server.

| type | before | after |
|---|---|---|
| `Work` | 38 fields | 15, with `Request`, `Strategy` and `Attempt` among them |
| `Executor` | 29 fields; 239 methods in 27 files | 20; 107 in 10. The others belong to `Locking`, `Drawing`, `Holding` and `Reach` |
| `Stop` | 14 cases | `Error`, `Retry`, `Abort` |

**Options for the parts of `Executor`.** Parts that own their state would keep each other out. But a wait for a lock needs the client, the deadline, the holds and
the transaction, so each would have taken most of the executor as arguments. They borrow it instead, as `Changer` and `Definer` do. That sorts the methods, and
shows each crossing at its call. It hides no state.

**`Stop` must stay 16 bytes,** since every step returns one. Two nested enums with a pointer each would take 24. So `Retry::Barred` names the table by its oid, and no
longer carries the hold.

**`Table::tree`** had three meanings: where a row lies (`tree_for`), what a scan reads (`tree_of`), and the name of a table with its present rows (`storage_id`).
The last is still a `TreeId`, because locks and bulk transactions below SQL name tables so. Partitions must give it a type of its own.

**Not renamed:** draft, patch, tape and hold. "Table lock" now means a lock in a master's table, so a hold cannot have that name.

The change touched most files of three crates while locks and sequences were being rewritten. It was therefore kept as a script, driven by the compiler's errors, and
run after those.

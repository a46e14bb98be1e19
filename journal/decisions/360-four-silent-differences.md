# Four differences from PostgreSQL that were silent

Each was documented, or listed by a review. The question for each was whether a program that is correct on PostgreSQL could get a result that PostgreSQL
could not have given it, and no error. All four could. Each has a test that failed first.

| difference | the program that goes wrong | now |
|---|---|---|
| A writer that names `SERIALIZABLE` saw later commits | PostgreSQL's manual promises one snapshot at this level too. An export announces its cut-off after its first query, and then stores balances. | It gets the anchor of [282](282-repeatable-read.md). |
| `LOCK` passed open readers | Writers read a table of business days, and then insert entries. The closing locks that table, and takes the highest serial key for the day's last. An open writer had a lower one. | It waits for them. |
| `ALTER TABLE`, `CREATE INDEX` and `CREATE TRIGGER` passed open writers | A migration adds a column, and fills it up to the highest serial key. An open writer had a lower one, and its replay wrote the same row. | Their commit waits, as that of a rename did, and then checks its reads. |
| An unknown oid had the size 0 | A job that asks whether a table is still there is told that it is empty. | NULL. |

**A wrong guess.** 282 argued that `SERIALIZABLE` promises only some serial order. That is the standard's promise, but not all of PostgreSQL's.
The price is that of 282, for interactive transactions that name the level: about a third of their speed there, no hub, and 40001 for a row that has changed. It was not measured again.
Whole transactions, and those that name nothing, pay nothing. `RESET default_transaction_isolation` used to count as naming `SERIALIZABLE`.

## How a lock finds readers

| option | outcome |
|---|---|
| Every open reader takes `ACCESS SHARE` | Not built. It gives the table a master, which every payment must then consult, and makes reports depend on the hub. |
| The same in a domain of its own | Not built. Payments are spared, but reports still need the hub, and a reader would count as holding locks in a deadlock. |
| A reader that was overtaken gets 40001 | Not built. Programs at PostgreSQL's default level do not retry. |
| Readers list themselves on their instance, and `LOCK` has all members take their locks for them | **Chosen.** It is like PostgreSQL's fast path. Waits, timeouts, `NOWAIT` and deadlocks are then those of any lock. |

## What stays, and why

- **A change of schema does not wait for plain readers.** A `READ ONLY` one keeps its snapshot, which is what it would have read before the change. Any other is run
  again at its next statement, and gets 40001 unless all its answers and rows are the same. That is PostgreSQL's result had it begun after the change, but for values that it has drawn.
  So a program that uses `TRUNCATE` or `ALTER TABLE` of one table as the gate for serial keys of *another* could miss a row. [So such readers are now waited for](../bugs/schema-change-passes-a-reader-that-has-drawn.md). Waiting for all would let any report hold up a migration.
- **A whole transaction takes its snapshot at its commit,** whatever it names. Its client sees nothing before that, so PostgreSQL could have begun it then.

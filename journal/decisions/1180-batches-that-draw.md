# 1180. Batches that draw take turns

**Problem.** With 100 calls under one `Sync` on *banks*, every ledger that draws from a sequence or the clock collapsed. Through 32 connections `orm`, `merchants`, `reserves` and `audited` settled nothing,
and their sessions were ended with 25P03. `exposure` settled 200 a second. The plain ledger settled 52,000 on the same busy machine.

**How it was known.** The time went to `row queue`, and the plain ledger's to `conflict`, which is [the serial queue](373-a-lane-for-wide-transactions.md). The rest was read from the code.
A draw must lie within the tenure of the locks before it. So a transaction of over 64 locks that has been overtaken once takes real locks as it goes, in the order of its payments.
It left the serial queue at its first wait, and could not come back, since it had a locker. The next one then began, took a few rows, and waited too. The victim of a cycle is whoever closes it, which is the one that is running.

| option | |
|---|---|
| Enter the serial queue before any real lock for a draw | Not built. Inserts with serial keys into a cold table take such locks too, and would lose their threads without any conflict. |
| Give up the locks after each conflict, and queue | Not built. One that has waited for an interactive holder always conflicts, and would starve. |
| Let the one in the queue go on with noted locks, since it has priority | Not built. It does nothing for a start on new tables, whose locks have no master yet, and a crowd lasts once it has formed. |
| **Keep the place during such a wait, and queue again after a deadlock** | Chosen. Each deadlock puts one more into the queue, so a crowd dissolves. |

Those in the queue hold no locks, and whoever stands still for 250 ms still loses its place. The price is that an unrelated wide loser may wait for up to 3 s behind batches that wait for an idle client's lock.
The two parts were not timed apart.

**A wrong guess:** that a wide transaction is one of many statements. A procedure that loops over 50 payments still settled 100 a second, with 73 deadlocks for each call.
Its victims die too early to be told by their locks, so any whole transaction now queues after a deadlock from its third lost run on, if it locks for its draws.

## Figures

Three instances of six threads on a saturated machine, one run each, with the books verified afterwards.

| 100 calls under one `Sync`, a second | before | after 1.5 s | after 10 s |
|---|---|---|---|
| `audited` | 0 | 760 | 10,500 |
| `orm` | 0 | 240 | 11,000 |
| `exposure` | 200 | 15,400 | |

**The first seconds on new tables are still slow.** Until the tables are hot, each instance has a queue of its own, and their heads deadlock with each other.
In the simulator, 24 batches of 100 statements now meet 0 to 29 deadlocks. With `DrawingBatchesLeaveTheirQueue`, both forms fail with errors.

[A review](../checks/review-of-last-commits-and-drawing-batches.md) found that the price was far higher, and needed no idle client. Only a table's own queue is now kept, and the figures above are from before that.

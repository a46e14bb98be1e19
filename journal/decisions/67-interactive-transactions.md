# Interactive transactions on busy rows

**Problem.** A client that locks a row, reads it and then decides, holds that row for several round trips.
With 3,000 such clients we settled 422 a second in *banks* and 736 in *customers*, and some failed. Each
hand-over of a row cost messages to the keeper of its queue, a page move and a log write; and a holder of a
busy row could stand behind thousands for its second row.

**Chosen.** The figures are in [194](194-figures-of-earlier-versions.md#interactive-transactions). The
parts were measured together, not one by one.

- **The transaction moves to the hub** as a *guest* when it meets a busy row, so no page moves. Its origin
  keeps the steps, as it does for any script ([73](73-one-loop-for-three-forms.md)), and can run them again
  anywhere. So the hub still declines rather than copes: a savepoint or a `SET` brings the transaction home.
- **The hub keeps every row queue.** A row then passes on without a message. Queues are for fairness only,
  and the check at commit stands behind them, so those of a hub that dies are forgotten.
- **A row goes to the waiter for whom most others wait,** directly or not, and the first in line is passed
  over at most seven times. Keeping those weights follows every chain of waits, which finds each deadlock as
  it forms. That replaces the rule of key order in [60](60-optimistic-commits.md).
- **A read waits for the last write of its row,** not of its leaf, to be durable. In *banks* every leaf
  always has a write in flight.
- **The log is written at once** when a busy row waits for it. This measured 1,797 a second against 1,739,
  which is within the noise; it is kept on reasoning.
- **The hub's own clients give way.** They need no messages, and when its processors were full they
  starved the guests.

**Tried and removed: admission control.** Newcomers were held back from their first row while many holders
were stuck. Two runs each, with the gate and without:

| | with | without |
|---|---|---|
| *banks*, a second | 2,522; 1,835 | 2,160; 2,024 |
| *banks*, p99 | 1.3 to 1.8 s | about 7 s |
| *customers*, a second | 2,919; 3,101 | 2,694; 3,116 |
| *customers*, median | 240 to 280 ms | 6 ms |

It settled no more, and made those who wanted no busy row wait.

**What is left** is the time for which the busiest row is held: one log write, and two to four round trips to
the client, each with two more hops than PostgreSQL's (about 0.3 ms against 0.09, on one machine). That is why
*banks* and *customers* stop at about half of PostgreSQL's best. These would shorten it (reasoned, not built):

| | why not |
|---|---|
| Show the next holder a value that is not yet durable | The client would have seen something that a crash can undo. |
| Answer an `INSERT` at the origin, unchecked | A duplicate key would be reported by the wrong statement. |
| Move the hub to the holder's instance | The pages would move with each hand-over, as before. |

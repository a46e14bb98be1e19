# A lane for wide transactions

**Problem.** With 100 calls under one `Sync` on *banks*, nearly any two batches share a row. Each ran 14 times in vain, and one thread was faster than twelve.

| option | verdict |
|---|---|
| All batches one at a time | Batches on cold rows would lose their threads for nothing. Reasoned. |
| The lane stops the hub's other workers | Single calls on other rows would wait too. Turns already hold up only those in the way. Reasoned. |
| A batch enters the lane after its first conflict | Every batch would run twice, and its first commit would take the latches from the one in the lane. Reasoned. |
| **That, and each loser lets the next 15 enter at once, if the lane is in use** | Chosen. The sixteenth shows whether it is still needed. |

The lane is left when the transaction is validated or waits for a lock, so it can be part of no deadlock. Nobody waits over 250 ms for one that stands still.

A quiet 32-core machine, 8 instances, 32 connections, closed loops of 2 s, three runs each in turn, books not checked. The new workers came with it.

| | before (9cc61b43) | after |
|---|---|---|
| transfers a second | 17,350; 16,900; 16,700 | 45,800; 38,600; 41,300 |
| lost runs for each batch | 13.7; 14.0; 14.0 | 0.10; 0.09; 0.09 |
| hub µs for a transfer | 504; 522; 540 | 35; 37; 40 |

**The target of 100,000 is missed.** In one lane it needs 10 µs for a call, commit included, and a call took 24. Keeping the leaves of all its calls, not only of the first sixteen rows, was added afterwards,
and was not measured alone. With it, and cheaper trees and logs, the rates were 46,300, 61,600 and 61,450, and the books verified. Batches beside a heavy load of single calls were not measured.

An independent review found that each waiter paid those 250 ms again. The slow one now [loses its place](../bugs/waits-behind-chains-and-the-lane.md).

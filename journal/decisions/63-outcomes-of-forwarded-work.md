# Learning the outcome of forwarded work

**Problem.** A client's own instance is healthy, but the hub that ran its payment dies before it
answers. 08007 would be true, but at peak it would go to nearly every one of 3,000 connections.

| option (reasoned) | why not |
|---|---|
| A row for each forwarded transaction | A sixth leaf in every commit, and rows to delete. |
| Run it again and rely on the idempotency key | The server knows nothing of the schema, and most transactions have no such key. |
| **The ticket and the reply in the commit's own redo record** | Chosen. About 20 bytes, and nothing to clean up. |

Once the hub is fenced its log is sealed, so the ticket is in it exactly if the transaction committed.
The origin reads only the end of that log, since each reply and announcement says how far it had got.
If a checkpoint has already dropped that part, the answer is 08007 after all.

Measured on real machines at 40,000 a second, with the hub killed: the only requests sent again were
those of the hub's own 375 connections.

**Running them on the hub: a wrong diagnosis.** At first each request was a task. A closed loop on real
machines gave a p50 of 14 ms with a p99 of 137 ms, and I blamed the scheduler, whose local queue overflows
into one that it looks at rarely. So requests now wait in one queue, and a worker for each thread takes eight
at a time (4ad132e). The figures did not move: 13 and 147 ms. The limit was the one *client* machine; with
two, the same cluster settled 160,000 a second at a p99 of 39 ms. The queue stays because it serves in order
of arrival by construction, not because it was measured to be faster.

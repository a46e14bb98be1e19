# An advisory lock and its fence

**Problem.** An independent audit saw a write commit after the advisory lock under which it was sent had gone to another session. A lock
is free once its holder's instance is evicted, since that can then write nothing. But the write had been forwarded, and the hub is not fenced.

| option (reasoned) | why not |
|---|---|
| The hub checks that the origin is a member | It may hear of the eviction later than the next holder does. That needs a barrier as well, and a check in every commit. |
| The lock's row joins the transaction's reads | Sound, and keeps the hub. But batches and remote sessions would each have to carry it. |
| **A session that has a lock commits on its own instance** | Chosen. The fence then covers it, and a client that hangs up leaves nothing in flight. |

The price is that such a session fetches hot pages from the hub. That was not measured.

Repeat: `cargo test -p conclave-sql nothing_sent_under`, which failed in three seeds of four.

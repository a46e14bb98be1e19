# 1181. A procedure's last `COMMIT` runs on the hub

**Problem.** Many procedures end with `COMMIT`, and some begin with `SET LOCAL statement_timeout`. [Both had been left](911-what-leaves-the-fast-path.md) to the origin, which then took the hot pages from the hub.
On *banks* with 256 connections they settled 1,500 and 2,600 a second, beside 42,000 without that line, and moved five pages for each payment.

| option | |
|---|---|
| Continuations on the hub | Not built. A call would have several commits, and the origin finds only one outcome in a dead hub's log. |
| Leave the `COMMIT` out when compiling | Not built. In a transaction block it must fail with 2D000. |
| **The hub's own commit serves, if the call is the whole transaction and the procedure then only returns its variables** | Chosen. The origin still makes a continuation, but no longer holds that against the statement's trial. |

A local `statement_timeout` limits only later statements, in PostgreSQL too. So a hub sets it if the transaction has just one.

A hub is not sent the `Close` or `Describe` after a call, beside which an origin refuses a `COMMIT`. Such a request is not forwarded, so that no answer rests on the route.
A test sends twelve endings in seven forms to a hot and to a cold table, and compares all answers and effects.

On the same saturated machine, once each, they now settled 39,000 and 44,000, and moved no page. A procedure with a `COMMIT` is not lowered, and cost the hub 88 µs, against 40.

**Left:** `BEGIN; SET LOCAL statement_timeout …` from the client; a local `role`, `search_path` or `TimeZone`; any other `COMMIT`, and `ROLLBACK`.

[A review](../checks/review-of-last-commits-and-drawing-batches.md) found that a `COMMIT` within a loop over rows can be told apart. It is declined again.

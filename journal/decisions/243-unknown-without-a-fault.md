# 08007 without a fault

**Problem.** Once, in a load through 96 connections, a `COPY` was told that its outcome was unknown, and nothing had failed
([149](149-flushes-beside-payments.md)).

**Cause.** An origin takes 9 s of silence from the hub for a failure. Batches take turns there, a few at a time, and while flushes are behind
each turn lasts a second. With 96 batches and four turns the last waited 24 s. The simulator now has that case, with 60 batches.

| option (reasoned) | why not |
|---|---|
| No deadline for batches | A hub that is really blocked would hold their clients for ever. |
| Fewer batches in flight from each origin | It only moves the number of connections at which this happens. |
| Refuse with 57P03 | True, but a load would fail for being slowed. |
| **After 2 s the hub answers "still queued", and the origin asks again** | Chosen (da4ae87). Row queues do the same. |

The hub says so only if the queue has moved meanwhile. One that stands still is a failure, and is answered in 9 s as before.

The other ways to 08007 were read, not tried. A draft's deadline is lifted, and its last commit waits only for the log. A whole transaction
waits at most 3 s for a row. One is left: a forwarded transaction that goes on losing conflicts for 6 s after that.

Repeat: `cargo test -p conclave-sql batches_that_wait_long`.

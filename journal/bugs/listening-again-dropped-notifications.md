# Listening again dropped notifications

**Found by** an independent test of the feed.

**How it showed.** `UNLISTEN *; LISTEN jobs` in one transaction lost 100 of 100 notifications that were committed just before it.

**Cause.** `LISTEN` began at the queue's end, although the `UNLISTEN` had never taken effect. An `UNLISTEN` alone also lost those since the last poll.

**Fix.** A channel that the session had when the transaction began keeps its position. An idle session reads the queue once more before `UNLISTEN` or `DISCARD ALL`.

**Cost.** That read.

**Tests.** `listening_again_and_ceasing_to_drop_nothing_that_came_before` (session).

**The first fix** missed an `UNLISTEN` within a block, and read only one batch, as an independent test of it showed. A listener now hears its whole backlog before any block
(`a_block_that_stops_listening_drops_nothing_from_before_it`). By reading, it still goes ahead if a failure blocks the queue for 250 ms.

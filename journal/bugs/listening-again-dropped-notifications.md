# Listening again dropped notifications

**Found by** an independent test of the feed.

**How it showed.** `UNLISTEN *; LISTEN jobs` in one transaction lost 100 of 100 notifications that were committed just before it.

**Cause.** `LISTEN` began at the queue's end, although the `UNLISTEN` had never taken effect. An `UNLISTEN` alone also lost those since the last poll.

**Fix.** A channel that the session had when the transaction began keeps its position. An idle session reads the queue once more before `UNLISTEN` or `DISCARD ALL`.

**Cost.** That read.

**Tests.** `listening_again_and_ceasing_to_drop_nothing_that_came_before` (session).

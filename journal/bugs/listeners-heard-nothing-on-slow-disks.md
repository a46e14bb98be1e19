# Listeners heard nothing on slow disks

**Found by** an independent test of clients.

**How it showed.** While disks answered in 150 ms, an idle listener heard none of 20 notifications. One that then ran `UNLISTEN` never did.

**Cause.** A read of the queue takes two trips to the vote disks, and was dropped after 250 ms so that the client need not wait. `UNLISTEN` took that for an empty queue.

**Fix.** After such a timeout the listener's scout reads, for as long as it takes. A request that stops listening waits for its backlog for up to 8 s, and otherwise the session ends with 57P03.
If `BEGIN` could not get the backlog, that comes before the block's `UNLISTEN`.

**Cost.** `UNLISTEN` and `DISCARD ALL` of a listener wait for a failure that blocks the queue.

**Tests.** `slow_disks_keep_nothing_from_a_listener_that_is_idle_or_leaves` (session).

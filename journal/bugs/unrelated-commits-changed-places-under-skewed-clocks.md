# Unrelated commits changed places when two clocks differed

**Found by** the design of the stream's order, and listed as a known issue. With one clock a second ahead, the feed gave a commit before one that had been answered earlier.

**Cause.** A member that heard of a later time stood still at it, while the faster clock ran on.

**Mended.** The time that it has heard of now [runs on](../decisions/640-a-steady-time-and-periods.md), and each tick exchanges it. Members are then apart by no more than the quickest journey of a message,
and an answered commit has waited for its log's round trip since it took its time. While there is a reader, the time of day moves the order not at all.

**What is left** is no proof for every network: a monotonic clock that leaps, or an instance that joins with a clock ahead or wakes from a suspend, is out of step until the next message reaches each member, at most a tick.
So are members whose messages take longer than a write of the log.

**Cost.** None. **Test.** `unrelated_commits_keep_their_order_whatever_the_clocks_say`.

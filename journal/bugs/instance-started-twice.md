# A second copy of an instance had the first evicted

**How it showed.** Instance 2 was started again at another address. It never joined, but the healthy one was evicted every 7 s.

**Cause.** A node has one heartbeat slot on each vote disk, and the higher incarnation took it. The newcomer asks for the next one, so the member's
heartbeats vanished. The heartbeats of a machine that lost power before the disks were formatted anew did the same.

**Fix.** A member always gets its slot, and keeps it against a newcomer while it beats (`ControlLane::outranks`). And a member that its peers hear is judged by
its own word of the vote disks, not by its slot.

**Tests.** `sick::a_node_that_is_started_twice_does_not_cost_the_first_its_seat` failed before the fix. The disk's test of slots demanded the old order, and now
demands this one.

**Cost.** A machine that is back within a second of losing power waits for the rest of that second.

# Positions that order every conflict

**The problem.** The clock that orders commits lives in memory. After a hub's death its successor gives smaller timestamps to later commits.

**Chosen.** A position is generation, timestamp and index. Nobody gets a dead member's locks before adopting a generation without it.
The alternative, raising the clock above the dead log's last timestamp, would put a read of that log before every commit after a failure, and misses the dead member's shared locks.

**Raising the generation at adoption is not enough.** Adopting takes several steps, while other threads commit. A commit could take the new generation, and its page
then leave in a message of the old one, to a member that commits in the old one. So the generation rides with the timestamp on every message. This was found by reading;
the simulator has one thread, and cannot show it.

Forwarded requests and replies carry both too. An origin that finds an outcome in a dead hub's log gets no reply, so it enters the new generation itself.

**Shown by** `compaction/tests/stream.rs`, which reads all logs from the disks and replays them, through kills of hubs and of all nodes. Without the generation it fails
on the order of rows. Without the clock on forwarded messages it finds one connection's commits swapped.

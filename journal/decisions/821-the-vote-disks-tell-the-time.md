# The vote disks tell the time

**The problem.** [Instances voted on the time](730-one-time-of-day.md), and one or two cannot outvote a wrong clock. With one of two 30 s ahead, 4 of 9 steps under a row lock ran back, and nothing told the operator.
That entry says that no design can help. It overlooked that there are always three or five vote disks.

| option | against |
|---|---|
| Instances and disks all vote | Several instances on one wrong host would outvote the disks, and the count changes with each death. |
| The time in each heartbeat's answer | That answer's encoding is positional. And after a step or a suspend work waits for a fresh reading, which should take a round trip, not a beat. |
| A request on the heartbeats' connection | One that waits for a silent disk would end the connection before the heartbeat's own timeout, and that counts as a reset. |
| The median of those that answer | Of two it is the wrong one half the time. |
| **Chosen: a request of its own, twice a second; the answers bound the median** | One more connection to each vote disk. |

A silent disk counts as a clock that could show anything. The bounds then always hold the true time, if most clocks are right, and a member moves its time only as far as they rule it out.
So the time so far is all that is remembered. A newcomer has none, and asks the other members, as does one that may have been suspended.

The old vote could not be deleted. At level 5 no disk is asked, and members of 0.5.0 call for it, so it stays whole in `timekeeper/member_vote.rs` until that level goes.

**Cost,** not measured. A transaction reads the clocks as often as before, and a commit once less. A slew does not look like a step, since steps are still told by the monotonic clock, so no work waits for it.
On a host whose clock stands still, each transaction waits for a round trip.

**What no design can do.** If most vote disks are wrong, or an instance starts alone beside two of three that disagree, nothing has the time. That is in the fault model.

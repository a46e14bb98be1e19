# 1350. A commit waits until the others' clocks are beyond it

## The problem

The feed and a standby promise the order of acknowledgement. Commits that share no row and no session have only their steady times to order them, and those
[differ between members by a message's journey](../bugs/slow-links-swapped-commits-in-the-feed.md). The promise held only while a commit took longer than that, which nothing checked.

## The options

None but the chosen one was built. These are arguments, not measurements.

| option | why not |
|---|---|
| Start a newcomer from the time of day, or from the middle of a round trip. | It hides one trigger. A slow oscillator or a link that is slower one way brings the lag back. |
| Ask the vote disks for the latest time before each commit takes its own. | It needs no clock, and so would also cover a machine whose clocks all stand still. But it adds a round trip to every payment, under the latches or before them. |
| Let the disks' answer to a log's write say that the commit was dated too early. | The record is durable by then. It would take a second record that dates the first anew, and a stream that waits for it. It cannot tell a lag of under a round trip from a concurrent commit. |
| Bound each member against one reference, date commits by the upper bound, and wait for the lower. | Only the member that is far away would pay. But the reference must pass on at each failover, and for a while there are two. Times in the future also ride on messages, and would make all clocks leap. |
| **Each member keeps a lower bound of every other's time, and acknowledges a commit once all bounds are beyond it.** | Chosen. |

## Why it is right

A member that has shown the time *r* is no earlier, *t* later, than *r* + *t* (1 − 1/1600) − 28 µs. That allows for oscillators 0.05% apart, and for the steering, which is now bounded by the time that has passed and not by the number of ticks.
So the bound rises without any message, and a member that is paused or dead holds nobody up.

A newcomer has no bound yet, and must not stop the others while it opens its disks. So it counts only once it has introduced itself. It calls every member before it serves: each answer puts its clock beyond all that this member has
acknowledged so far, and each call gives that member the bound for all that it acknowledges later. `Stream::start` does that, so no caller can leave it out. `Committer::release` is the one way to an acknowledgement.

Commits wait only while there is a stream. After a start nobody knows, so they wait until the control node has denied it. A flag that the first tick sets would have left the first commits after a cold start unordered.

## What it costs

- A start takes one more round trip between the members.
- With a stream, a member that commits calls each other member 20 times a second, and an idle one once.
- The bound lags by the best recent round trip, and by 30 µs. The wait runs beside the write of the log, so it shows only where that is quicker.
- **One member on a slow mesh slows the commits of all,** by up to its round trip. The bound loses only 0.6 ms a second, so a brief delay costs nothing. A member could take that on itself: it would promise
  to date its commits a round trip ahead, and wait that out. That needs a time that orders apart from the one that clocks leap to, and was not built.

## What it does not mend

A machine whose clocks all stop, as a paused guest's may, breaks the bound that the others have of it.

# An instance that is slow rather than dead

**Problem.** A hub that ran for 20 ms in every 920 kept all the work, and payments waited 9 s. With 30 ms on its link the median
was 741 ms. The work must leave such an instance within 3 s; but nobody may be evicted by load, nothing may move when all are
equally slow, and roles must not flap.

| what to do (reasoned) | why not |
|---|---|
| Move the hub's role | The instance still masters an eighth of the locks and owns the pages in use, and handing those over takes many of its own slow round trips. |
| Take it off duty, as in a drain | The same for the pages; and snapshots and changes of schema still ask every member. |
| **Evict it, and admit it only when it is well** | Chosen. It needs nothing of the slow one, the standby makes it cheap, and no layer above learns anything new. |

| what to go by (reasoned) | why not |
|---|---|
| The latency of requests, or how long tasks wait for a thread | An overloaded hub looks the same. |
| **Heartbeats, which have their own thread, and the kernel's scheduler statistics** | Chosen. Load changes neither much: on separate machines the busiest hub's heartbeats took 10 ms, and the others' 2. |

A node is slow if, for a second and while it fares five times worse than the others:

- its heartbeats take 20 ms on most links. That is a mean over 1.5 s without the worst, so one pause of any length shows nothing;
- it loses packets on more than one link;
- its threads wait for a processor three times as long as they run, while the others' machines have time to spare; or
- one thread has slept for a second in the middle of a task. That sees a deadlock on any lock of any layer, for two stores a poll.

Each such eviction is followed by a rest of 4 s, doubling from the fourth on to 256 s, in which nobody else goes if that node turns out to be well.
So slowness that merely follows the work moves it at most ten times in five minutes.

## What the simulator found

- **Loss does not show in a mean.** With a fifth of its packets lost, a node stayed in 10 seeds of 12: one link has a dozen samples,
  and leaving out the worst leaves little. Losses are now counted over all its links. Then chance evicted one of two equally lossy
  nodes in 4 seeds of 10, so the bar rises with what the others have lost in the last 6 s.
- **Memory must be in the record.** The rests were first kept by each node. One that rejoined had forgotten them, and was the next judge.
- **Heartbeats keep step** with a process that runs for 10 ms in every 100, since each is sent 100 ms after an answer. (This was
  reasoned, and then tested.) They now go at uneven times.

On a shared machine at a load of 100, `status` then called an instance starved that had merely had a burst of work beside an idle one.
Hence the condition of spare time: where the machine is full for all, moving the work gains nothing.

**Measured** with real processes on a busy 32-core machine: from 6 s after that limp began, the longest payment took 26 ms. In the
audit the longest stalls were 2.6 s for the limp, 1.2 s for 30 ms on the link, and 2.2 s for a blocked thread. Its third victim in a row
was kept out for 12.5 s after the repair, which is why the first three rests are alike.

**Not covered.** Tasks that wait for each other without blocking a thread; one slow link between two of many; a link to the disks
alone, since late heartbeats on disk must evict nobody. Of two instances with four disks, a lossy one was found late in 1 seed of 5.

Repeat: `cargo test -p conclave-cluster slow::`, and `conclave-audit faults limping-hub,slow-link-of-hub,deadlocked-hub`.

# Serving while a fault lasts, and under any load

**Problem.** An independent audit cut one instance from two mirrors and restarted both. The healthy instances resigned, as they
must for a cold start; the cut one saw no reason to, and admitted them again: 785 epochs in 15 s. The simulator had missed it
because it demanded progress only after healing everything. The same audit had healthy instances evicted by a 2.5 MB password,
and once by overload alone.

**The test came first.** `lasting.rs`, in the simulations of `cluster` and of `instance`, spares one instance, breaks the others for
good, loses or restarts disks, and demands service within 10 s and members that then stay as they are. At first 6 seeds of 64 failed.

| found | decision |
|---|---|
| A member that cannot fence an epoch still admits. | A judge that has lost a disk of the group admits nobody. The newcomers then evict it, after 1 s if that disk needs a cold start, and found the cluster anew. |
| A ballot among restarted disks needs them all, and waited 6 s for one that had just lost power, and up to 4 s more to back off. | It is given up as soon as other disks would be asked. |
| One disk is lost, another restarts beside a running mirror, and the lost one's mirror restarts too. | **Left waiting.** Only one copy of some log is then known to be whole (invariant 9). `--give-up-missing-disks` goes on. |

Having members resign on hearing that a peer had would have been shorter, but needs the help of the node that is at fault.

## A full link

A link with 128 MiB unsent used to drop the rest, and so had to be reported broken. Sending cannot wait: it happens under locks
and in handlers.

| option (reasoned) | why not |
|---|---|
| Stop reading a link while it is full | Two full ends wait for each other for ever. |
| Credits for each kind of message | Every layer would need to know the size of an answer when it asks. |
| **Read on, but hold requests back from their handlers; make new SQL requests wait** | Chosen, from 32 MiB. |

The first test demanded that no request is ever served on a full link. That cannot hold when both ends ask: answers queue behind
held requests, in order, and holding them all only moves the queue. So at most 32 MiB is held, and beyond that the bound is the
requests that are outstanding.

## Evicted by load

The mesh runs on the ordinary threads, and 10 s without an acknowledgement counted as a cut. With the simulator's new `overload`
(each task waits 0.5 to 3 s for a thread) on one node, 9 seeds of 12 evicted it as "cut from other instances", the audit's very
words. The first guess, an overload of all, reproduced nothing: a sender counts a stall in its own ticks, which are then as slow.
Heartbeats now say when a node's tasks have lagged, and a stalled link is not held against either end meanwhile.

Repeat: `CONCLAVE_SEEDS=0..2000 cargo test -p conclave-cluster lasting`.

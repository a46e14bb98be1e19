# 1432. Waiters take turns at the lock master

**Problem.** [Uploads and batches that draw waited for half a minute](../bugs/waiters-were-served-in-no-order.md), while newcomers passed.

**A turn** is a lock at a table's lock master that protects nothing. The master already has queues in order, survives failures, and works in every release. So a turn needs no message of its own. The search for deadlocks does not see it, and it always ends by itself.

**Table locks** (`execute/src/locks/line.rs`). A bulk transaction that meets another's lock enters the table's line, and only the first in it tries again. One that waits to commit then keeps other bulk transactions out until it has, so the run that the holder's commit costs it does not send it to the back.
Whoever finds the table free does not ask for a turn, so a lone upload pays nothing. Every waiter is woken by the notice that already shares a change of the catalog. The old polls remain only for a lost notice or a dead holder.

*Wrong guess:* that it was enough to enter the line at the attempt to lock. Jobs that waited to *read* the table all woke together, and entered in any order. They now enter after 0.1 s of any wait, and keep the place for a second of running.

**Batches** (`execute/src/locks/turns.rs`). A wide transaction that draws only *tries* its row locks. If one is taken it lets go, and waits for the turn with nothing held. This replaces the queue of [1180](1180-batches-that-draw-take-turns.md), which each instance had for itself, which newcomers passed, and which gave up after 3 s.

| not chosen | why |
|---|---|
| Always take the turn first. | Batches of different tenants take real locks without ever meeting, and would go one by one. |
| Take the last run's rows in the order of their keys. | No deadlocks either, but each waiter would hold its lower rows against single payments. |
| A queue in the catalog. | Each entry would make the table's payments start again. |

*Wrong guess:* that a waiter could stay where it is. At the start of a load the rows have no home, and those who queued at their origins then ran there, one by one, for ten seconds. They now follow their rows.

| real processes, an unoptimised build on a busy machine, one run each | as reported for 0.6.0 | now |
|---|---|---|
| sixteen uploads: median, longest | 1.6 and 30 s | 4.7 and 6.2 s, at 3.3 a second |
| 64 batches that draw: longest | 34 s | 5.2 s, and 0.9 s once they follow their rows |

The rates of the two columns cannot be compared. Uploads that have collided now check their keys one at a time, and what that costs has not been measured.

**Batches that draw nothing** still stall as a load begins. In three runs it was only the first two seconds, while two instances ran them and waited for each other's pages. Nothing was changed for that.

A turn at rows ends after 0.25 s, so one batch that waits for an idle client does not stop all others.

# Draining: off duty first, then the pages, then the door

**Problem.** Restarting all instances in turn must lose nothing, and stall nobody else's client for more than
250 ms. SIGTERM used to mean a checkpoint and an eviction. Clients lost their connections with outcomes unknown,
and the others recovered as from a death: the leaver's share of the lock directory made them read every log.

| option (reasoned) | why not |
|---|---|
| Tell the others "I left clean" in the last heartbeat | A new claim that recovery would have to trust. |
| Write everything, and leave | The hub's cache is cold afterwards, and its share is still suspect. |
| **Mark the member as draining in the epoch record** | Chosen. |

The mark starts a generation in which the member directs no share, so its shares pass on as they do to a
newcomer, vouched for. The hub's role and the row queues follow from the same view. Its pages are offered to the
others, which fetch them by the ordinary protocol. It then leaves as before, and recovery finds nothing to do.
No step is needed for safety, so it may die at any. The control node's role still moves only at the
departure: that was measured at 0.16 s for a kill, and no payment waits for it.

**SIGINT stays the quick way,** as in PostgreSQL, and `down` uses it. If all get SIGTERM at once, the record
shows that nobody stays, and they stop the quick way too.

**57P01** is sent only between requests, and nothing is run afterwards, so it means "no effect". The socket is
read for another 250 ms: closing it with a request unread would reset it, and could hide the message.

**Adding** needed no protocol, since nodes already find each other through the vote disks. The command makes
the redo ring first, so that a lack of space is a refusal. **Removing** deletes the ring under the lock that a
start takes, once its logs are retired. The node's few hundred spare pages stay reserved for that id.

**Measured** on 8 instances of 8 cores and 18 disk machines, 3,000 connections, 40,000 a second, caches of 16 GiB.
One run each. The figure is the longest wait of *any* payment, the drained instance's own included.

| commit | case | seven that are not the hub | the hub | the hub's drain took |
|---|---|---|---|---|
| 593ae46 | customers | 418 to 877 ms | 2,818 ms | 8 s |
| 0484e6f, with [an understudy](49-the-understudy.md) | customers | 385 ms | 301 ms | 15 s |
| 917749e | even | 243 ms | 244 ms | 11 s |
| 917749e, which gave this case no understudy | banks | 261 ms | 453 ms | 6 s |
| 600a637 | customers | 332 ms | 565 ms | 13 s |

**So 250 ms was met in one run of five.** These machines also show waits of 240 to 330 ms in seconds when nothing
is being restarted, so the third column is near their noise; the fourth is not always. *Banks* has had an
understudy since 3462114, which was run only on an overloaded machine. No outcome was unknown in the runs that
got as far as their summary (*banks* here, and two on one machine), and their books verified. The schedule cut
the other runs' checks short.

**Two wrong guesses.** The 400 ms stalls of the first row were the bench's own: it kept one stretched password,
each instance has its own salt, and so it stretched it again for each connection that moved (6ee3d35). Earlier
figures for kills include that. And I took a join for quick. Making the frames of 16 GiB took up to 0.8 s, while the
others waited for the newcomer's share; they are now made before it joins, and opening takes 0.1 s (23829c2).

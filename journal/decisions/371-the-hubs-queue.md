# The hub's queue under overload

**Problem.** With 3,000 clients on three cores, one that had set `statement_timeout = 25` waited 240 ms and was told of success. The queue was one list with no limit.
A quiet role waited like the crowd, and a queue of over 9 s made its origins give up, and call the outcomes unknown.

| option | verdict |
|---|---|
| Credits at the origins | Each would need its share of a capacity that nobody knows. Reasoned. |
| The origin times out by itself | The call may still commit, so it could only say "unknown". |
| Last in, first out under overload | Keeps the median low, and starves the unlucky. Our clients wait for their answers, so nothing is gained. Reasoned. |
| Deadlines looked at only at the head | The refusal comes as late as the answer did. |
| A heap of deadlines | If all clients set a timeout of seconds, it holds millions of entries that were served long ago. Reasoned. |
| **A line for each role, start-time fair queueing, and a search of all lines when the earliest deadline has passed** | Chosen. The search is made at most every 2 ms. |

The statements of open transactions have lines of their own and are never refused: others may be waiting for their locks.

With the change, on a saturated machine, 14 of that client's 21 payments were refused and its median answer took 45 ms. One run.

On that machine, with two threads for each of three instances, a closed loop settled 18,200 a second, and 150,000 offered settled 22,700. The crowd's median in the server was 295 ms. A quiet role's was
16 to 23 ms through the three instances, and the longest of its 92 payments through each took 39 to 64 ms. One run.

**What it does not do.** Shares count calls, not their time. Only the hub's processors are shared out: behind slow disks all roles wait alike.

# Urgent tasks, and threads that come in time

**Problem.** 3,000 connections settle 300,000 a second only if a payment takes 10 ms. At half that rate it took 11, though it computes for a tenth of one. It passes about ten tasks that each serve
hundreds at once, and each stood in the pool's one queue behind connections and workers. And the pool added only one thread every 400 µs, so a hub whose threads had all gone to sleep needed 4 ms to have ten.

**Chosen.**

- The log's writer and packers, its links to the disks, the links of forwarded work, the replies and the confirmations of membership go first. One that yields goes last, so links still gather batches.
- A hub with sixteen calls waiting wakes a thread at once. A long queue shortens the patience.
- The requests or replies of one batch take the lock once, and read the clock once.
- A log's spare room lies in a pocket for each thread. That removes four shared writes from a commit.
- A probe costs no call outside tests.

**These were timed only together.** A quiet machine of 32 cores, 8 instances, 4 million accounts, 3 s each, three times in turn, with the books verified:

| | before | after |
|---|---|---|
| single calls, thousands a second | 189; 194; 206 | 200; 221; 223 |
| their p99, ms | 31; 27; 26 | 27; 23; 23 |
| their wait for the log; for forwarding, ms | 5.8 to 7.1; 1.8 to 2.0 | 4.4 to 5.5; 1.1 to 1.5 |
| p50 at 150,000, ms | 13.1; 11.5; 10.9 | 12.7; 9.7; 8.2 |
| **64 pipelines, thousands a second** | 261; 264; 282 | **254; 239; 236** |
| interactive *banks*, 64 connections | 1,160; 1,112; 1,144 | 1,135; 1,159; 1,129 |

Pipelines lost a tenth, and why is not known. In both programs all ten workers were always busy, so the hub was [widened](474-the-figures-of-a-wider-hub.md) next.

**What failed: prefetching a connection's memory.** An origin spends 14 µs of user time on 13,000 instructions, which looks like misses of the cache on each connection's state. So a waking connection
asked for all its lines at once. In one profile on a saturated machine, the code that it was to help fell from 3.9% of the samples to 2.8%, and the prefetching took 0.7%. The commit and its reversal are in the history.

**Interactive transfers are no faster.** In a model of the rows' queues, statements of 0.3 ms and writes of 0.7 give 2,600 a second, and 0.45 and 1.3 give 1,600. Hurrying the log for every holder gained 1% there,
and always serving the heaviest waiter nothing. Releasing a row before its commit is durable would save the next holder only its own statement, since its answer must wait for that commit. The profile is flat, and two fifths of it is the kernel's.

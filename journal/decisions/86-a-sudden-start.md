# The first second of a fresh ledger

**Problem.** When 3,000 connections began at once, p99 was 200 to 650 ms at first, and at 140,000 a second the backlog
took five seconds to clear. Counting the rare paths in a real run, every 100 ms, showed four causes. Unless it says
otherwise, this was measured on a machine heavily loaded with other work, so only large differences mean anything.

1. **Each new leaf drew its own few** (3b1376d). Only the fifth waiter for a leaf went to the hub, and the leaves of an
   empty table split hundreds of times a second. A crowd in a small tree now sends all its writers there for a second.
   On a quiet machine the first second's p99 on *banks* was then 78 ms at 60,000 a second; it had been 196 ms at 90,000.
2. **The others kept tidying** (9d2a3de). An instance that had run a few transactions went on posting their splits, which
   took the busiest leaves from the hub. The links that it followed called for more posts, sometimes for over three seconds. It now
   leaves those of pages that it no longer has. In three pairs of runs, the next two seconds settled 29,000, 61,000 and
   75,000 a second before, and 77,000, 81,000 and 89,000 after.
3. **Descents forgot what the hints knew** (9d6f96d; reasoned, and not measured alone). They put copies of parents in the
   place of hints that had heard of later splits. A search now asks the hints again first.
4. **There was no hub yet** (2e13afa). *banks* loads in no time, so its traffic met a cluster that was under a second
   old and still listening for one. I had taken that for a property of busy rows. Crowds now go to the member that
   will be the hub. The first second settled 6,000 to 42,000 before (six runs) and 73,000 to 112,000 after (five).

**Built and dropped.** I guessed that thousands of claims on one leaf were choking the hub, and made all but a few
wait outside. The first second settled 42,000, 9,000 and 6,000 with that, and 16,000, 6,000 and 8,000 without.

**What is left.** A transaction that has got its leaves at its origin never thinks again, and a handful of those still
fight the hub for some hundreds of milliseconds. The first second's p99 is still far above 25 ms.

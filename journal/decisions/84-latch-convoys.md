# Why busy rows halved above eight threads

**Problem.** Journal 83 left it open: *banks* was slower on twelve threads than on eight. All figures here are
closed loops of 3 or 4 s on quiet 32-core machines, one run each, books not checked. The two
columns of the table are from two machines of the same kind.

**Wrong guess: conflicts.** I expected more threads to throw more runs away, and planned to deal the
transactions of a busy row to one worker. But in the collapse the hub used under 5 of its 16 threads, and a
third of its profile was the kernel putting threads to sleep. A latch waiter spun for some 30 µs and then slept. A
sleeper is handed the latch before it is awake, and waking takes longer than the others spin, so they slept too.

**The fix** (166e0d4): a waiter goes on trying, and offers its processor between tries, for over a millisecond.
The queue of sleepers then always drains. It still sleeps in the end, or a writer could starve behind readers.

**Parting busy rows** (the same commit). A leaf holds a hundred accounts, so the busiest leaf of *banks* is in nearly
half of all transfers, and its busiest row in a quarter. A leaf whose writers wait more than once in sixteen
times is now cut beside the row being updated. The idea is LeanStore's "contention split". It made 26 cuts in a run of *banks*.

| *banks*, transfers/s | waiters sleep early | waiters stay awake |
|---|---|---|
| 8 threads, without and with parting | 111,000; 156,000 | not run; 168,000 |
| 12 threads, without and with | 51,000; 52,000 | 175,000; **193,000** |
| 16 threads, with | 19,000 | 178,000 |
| *customers*, 12 and 16 threads | 192,000; 44,000 | 217,000; 209,000 (4 million accounts) |

So the default is twelve (3b1376d). At sixteen, conflicts do become the limit: 0.75 extra runs for each transfer,
against 0.45 at twelve and 0.23 at eight.

**What it costs.** A contended latch now burns processor time instead of giving it up. Parted leaves are not
joined again, so each row that was ever that busy keeps up to two extra pages. With parting, a simulated
test of a wide writer among narrow ones failed at one seed in sixty; I had not foreseen that.

**Also in that commit, and not measured alone:** when all its leaves are cached, a transaction no longer
latches each to inspect it beforehand, but has the processor load their first lines together.

**Tried, with no gain.** One codegen unit: 129,000 against 127,000 on *banks* and 173,000 against 189,000 on
*even*, at twice the time to build. Keeping the allocator from returning memory: 214,000 against 209,000.

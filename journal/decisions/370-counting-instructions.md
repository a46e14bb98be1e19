# Counting instructions

**Problem.** A transfer's profile is flat: no function has a twentieth of it. Progress is therefore made of changes of a few percent, and equal timed runs on
our virtual machines differ by up to a third. They have no hardware counters either.

| option | verdict |
|---|---|
| A timed test with a limit | It would fail on a busy machine, and pass a regression of 20% on a quiet one. |
| Callgrind on a micro-benchmark of each layer | It misses what the layers pay to each other, which is most of the waste. Reasoned. |
| Stages by the names of functions | The names are about to change, and inlining removes many. Reasoned. |
| **Callgrind on a real instance, stages by crate** | Chosen: `scripts/instructions.py`. It takes the binary of any release. Libraries count for their callers. |

Release 0.2.0 (521504a8), one instance with one thread, 200 connections, 200,000 accounts. One run each, on a saturated machine.

| | all | wire | session | SQL | transaction | trees | runs | log, mesh | runtime |
|---|---|---|---|---|---|---|---|---|---|
| transfer | 158,600 | 4,400 | 13,000 | 47,900 | 14,900 | 61,600 | 100 | 11,000 | 5,700 |
| point read | 43,300 | 4,100 | 13,200 | 8,700 | 4,300 | 8,400 | 100 | 800 | 3,800 |
| on a history | 198,300 | 4,800 | 13,600 | 48,100 | 18,600 | 79,000 | 4,700 | 20,900 | 8,600 |
| `text.sql` | 328,600 | 4,400 | 13,300 | 167,500 | 22,500 | 98,700 | 100 | 15,000 | 7,000 |

20d960c has 147,000 for a transfer, and 42,500 for a read.

**What is not exact.** Work that goes by the clock is counted too, and so is the number of commits that share a write. Two runs on a history gave 192,800 and 198,300.
So a limit lies 5% and 500 instructions above its count.

**What failed.** With two instances, the hub was evicted as soon as counting was switched on: callgrind then translates all code anew, and a busy hub may be silent for
only 0.6 s. Letting it rest first could not help, since it stays "busy" while nothing happens. Counting now begins before the first payment.

**A surprise.** Callgrind also counts atomic instructions. The hub made 343 for each transfer.

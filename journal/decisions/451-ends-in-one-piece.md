# A run's prefix ends and planes, each in one piece

**Problem.** On 100 million transfers, `Levels::empty_tail` was 12.8% of all instances' time, and the filters' probes 7%. By `perf annotate`, nearly all of it was waiting for memory:
a fifth on the segment's description alone, and more on prefetches that themselves stalled. A look-up touched about 25 lines in each layer.

| option | verdict |
|---|---|
| Stop at the newest layer that has the account | Wrong, unless runs certify that their keys are above all older ones of a group. |
| Remember the tails of recent accounts | Not built. It helps the hot ones, which are cheap already. |
| **Join the segments' lists as they are loaded, under one static tree of heads** | Chosen. A tail needs no directory, and about ten lines. Nothing stored changes. |

One damaged list now voids its run's ends, not only its segment's.

**It was not timed apart from [450](450-merges-in-columns.md).** With both, `scripts/instructions.py` counted 114,800 instructions for a transfer on a history and 90,900 on a young ledger, in one build without LTO.
The limits of 0.3.0 were 164,000 and 97,600. **That is 26% more, where 10% is the target.** Of the 23,900, runs have 9,300, findings and their use 8,700, and trees 4,300.
Ten minutes at a thirty-second, once, cost 1.27 times as much at their end as at their start (1.31 with 0.1.0). The machine's load rose from 59 to 98 meanwhile.

`make thousandth` has not been run at its size. Its script ran once with spans of 30 s and 89 MiB, on that machine, which did not keep the rate. Space, reads and cost were flat, and the check sound.

# A wider hub, and predicting once

**Problem.** In pipelines the hub's ten workers were always busy, while half of the machine was idle. And it predicted each call again.

**Chosen.** Eight instances on 32 cores get 16 threads each, not 12. A chain whose keys burnt more than a little fuel takes its leaves' keys along.
Writing and reading them costs about 1,000 instructions, where a prediction of `text` cost up to 18,000 in 0.3.0. Plain integer keys are still predicted twice, which is cheaper than that.

d2d435c6 against bed534e4, which also has the lowered executor, cheaper trees and much else, so **no gain here is one change's own.** Both were driven by the newer bench.
32 cores, 8 instances, 4 million accounts, runs of 1.5 to 3 s, three times in turn. The books verified. The processors waited for the host for 15 to 31 s a round with the old program, and 21 to 59 s with the new.

| | 0.3.0 | new | must |
|---|---|---|---|
| single calls, thousands a second | 215; 259; 213 | 225; 247; 219 | 300 |
| their hub µs | 44; 39; 42 | 36; 35; 36 | |
| their wait for the hub's queue, ms | 3.3; 3.0; 2.8 | 1.6; 1.6; 1.5 | |
| **their wait for the log, ms** | 5.5; 4.5; 6.9 | **8.3; 6.8; 8.1** | |
| full mix with bursts, p99 ms | 122; 55; 38 | 32; 40; 29 | 25 |
| 64 pipelines, thousands a second | 259; 288; 260 | 309; 267; 262 | 500 |
| their hub µs | 39; 35; 37 | 36; 36; 39 | 15 |
| offered 1.2 million, thousands a second | 276; 268; 244 | 284; 289; 257 | 90% of the pipelined rate |
| a quiet role's p99 meanwhile, ms | 13; 15; 17 | 15; 14; 15 | 50 |
| *banks*, thousands a second | 219; 234; 195 | 243; 162; 227 | |
| 100 calls under one Sync | 54; 68; 53 | 76; 70; 78 | 100 |

**Only the targets for overload are met.**

**Wrong guess:** that more workers would raise the pipelined rate. A call then took a worker about 50 µs of the clock, and the hub still used only ten processors. So its workers stand still for a third of the time,
probably at latches or behind the host. Its time in the kernel rose from 3 µs to 6. That was not traced.

**The longer wait for the log ate what single calls gained, and its cause was not found.** After [471](471-urgent-tasks.md) alone it was 4.4 to 5.5 ms. The disk servers' user time rose from 2 µs to 4 in the same runs.
The suspects are earlier checkpoints or flushes, and the [fillers' turns](472-fillers-in-turn.md), which were never timed by themselves in a cluster. Next: time this program against one without a9a44b51.

# Short logs without a standby

**Problem.** A hub without a standby was killed with 518 MB of redo. Clients waited 901 ms, of which 567 went to sorting that log, although it had been read ahead. It had changed only 17,000 pages.

| option (reasoned) | verdict |
|---|---|
| Sort chunks by page as they are read ahead | A chunk has about two changes of each page, so the receiver still parses all. |
| More frequent images of pages | A quarter more redo, and all of it is still parsed once. |
| Begin a round as soon as it writes no more than it cuts | Chosen. That is about the ratio which ten million accounts have at the default target. |

The writer reports a smaller capacity, so no message changes, and the round is paced as usual.

One run each, with `standby = false`, at a load of 90 to 110 on 32 cores, so the times say little:

| | redo at the kill | pages opened after | longest wait |
|---|---|---|---|
| 0.3.0 | 225 MB | 774 ms | 1,524 ms |
| now | 84 MB | 347 ms | 938 ms |

Three more runs at a load of 70 to 80, with about 50 MB, gave 831, 631 and 494 ms. **The bound of 500 ms has not been shown** on a quiet machine. A hub that has changed hundreds of MiB of pages gains nothing.

## Not built: a silent change of schema that stalls only its table

Every commit latches the leaf of the schema's version, and only the silent instance has it. Others could go on only by committing without that latch, on an announcement of which tables may change.
Holds, snapshots and the stream all argue from that latch. Handing the leaf back before the answer would pass the known issue's test, and leave the stall for whoever falls silent a moment earlier. So it stays a known issue.

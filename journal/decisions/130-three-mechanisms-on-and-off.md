# The standby, hedged writes and remote sessions, each on and off

**Problem.** All three were kept on single runs, or measured together with other changes. Leases had been kept so too, and
[turned out to lose](113-removing-leases.md). Each was now switched off alone, in the situation that it exists for.

A quiet 32-core machine, the [scorecard](129-the-scorecard.md)'s cluster, three runs each in turn, with the median and the range. All
books verified. The holds were shorter than 60 s. **All three stay:** each gain is many times the spread.

| the hub is killed 11 s into *customers* (a) | p99 ms, over 32 s | p99.9 ms | longest ms | I/Os a transfer |
|---|---|---|---|---|
| with a standby | 7.4 (7.2-13.6) | 123 (120-144) | **198** (184-198) | 0.078 |
| without | 446 (432-754) | 631 (606-918) | **840** (803-1,106) | 0.248 |

| every 2 s a disk of the log is paused for 0.3 s (b) | p99 ms, over 11 s | p99.9 ms | longest ms | I/Os a transfer |
|---|---|---|---|---|
| with hedged writes | 7.6 (7.3-9.0) | 16 (16-17) | **21** (21-24) | 0.069 |
| without | 289 (283-289) | 305 (305-309) | **313** (311-322) | 0.062 |

| interactive transfers/s, 3,000 connections, 10 s (b) | *customers* | *banks* |
|---|---|---|
| with remote sessions | **4,101** (4,028-4,135) | **2,188** (2,052-2,259) |
| without | 1,936 (1,874-1,965) | 717 (712-742) |

What they cost when nothing goes wrong:

| *customers* at 40,000 a second, 10 s (a) | p99 ms | longest ms | hub µs | disk KB a transfer |
|---|---|---|---|---|
| with all | 6.2 (6.1-6.3) | 12 (11-13) | 63 (59-67) | 1.85 |
| no standby | 5.8 (5.7-5.9) | 10 (10-11) | 64 (62-66) | 1.58 |
| no hedged writes | 6.5 (6.1-6.6) | 12 (10-14) | 67 (65-70) | 1.85 |

So the standby costs 0.4 ms at p99, and 270 bytes a transfer for reading the hub's log. Hedging costs nothing that shows. With only 6 disks
it gained nothing in one small trial on a busy machine, perhaps because the hedge logs then share a disk with the ring.

(a) The code of f859eb2, give or take that minute's commits. (b) b431d69.

## To repeat it

Build a second binary with one line changed, and give both to the scorecard.

| off | the change | flags |
|---|---|---|
| the standby | `StandbyPolicy::Never` in routing's default settings | `--cases hub-killed --hold 32s` |
| hedged writes | `hedged_writes: false` in redo's | `--cases disk-stutters --hold 11s` |
| remote sessions | `may_go_remote` is false for `Site::Local`, in sql's `Script::advance` | `--cases interactive-* --hold 10s` |

Without remote sessions the hub still keeps the row queues, and a commit can still be forwarded.

# Stalls with no fault

**Problem.** On real machines at 40,000 a second, bd4fd95's long waits bunched at 73, 137, 266, 512, 1,012 and 2,012 ms, and in three long
stalls half of the time or more went to `space`. [Journal 43](43-sidings.md) blamed TCP, whose timers do not fit those numbers.

**How I looked.** A throwaway build logged every wait, refill, extension, stamp and log write of over 25 ms, and had a thread in each process
that noted when it had not been run. All figures are from a quiet 32-core machine, with verified books.

**One machine has no such ladder.** Held for 60 s after 3 s of warm-up, the longest wait was 38 ms in *customers* and 21 ms in *banks*.

## Wrong guesses

- *A doubling back-off.* The only one that fits is how long a transaction that keeps losing holds its leaves: 2 ms, doubled up to 1 s.
  It was not among the slow waits logged, and it would be blamed on `page_transfer`.
- *The scrub's pace,* since 1, 2, 4 MiB and so on at 16 MiB/s are those very times. But it first runs after an hour, and holds nothing as it rests.
- *Growing the file,* which waits for every disk. Except in a ledger's first second it is done far ahead.

## Why `space`

New pages are locked ahead of need, 256 at a time, and their lock masters are all the instances. The pool held 512 to 768, which
lasts well under half a second. **So any instance that fell silent for longer stopped every insertion on the hub,** though it had no part in them.

1. Take the pages that have been granted, and leave the rest. But the ledger lists blank pages as one range, and files grow on all disks too.
2. Keep a large pool always. Every instance would pay for it, and only the hub needs it.
3. *Chosen* (6f8c576). **Keep as many as were lately spent in 2.5 s,** which is longer than a silent machine stays a member, up to 1/32 of the
   cache. The file grows ahead by ten seconds' demand. If spares are evicted unused the pool falls back, since each then costs a write and a read.

*banks* for 8 s, while an instance other than the hub is twice paused for 1 s; three runs each in turn:

| | transfers over 25 ms | p99 ms | longest ms | longest wait for `space` |
|---|---|---|---|---|
| a fixed pool | 52,034; 55,921; 56,008 | 518 (489-532) | 1,065 (1,065-1,081) | 549 ms in the run looked at |
| by demand | 750; 750; 4,094 | 6.9 (6.8-35) | 1,012 (1,008-1,016) | none over 25 ms |

The 750 are the paused instance's own 375 connections, twice. The test `insertions_go_on_while_another_lock_master_is_silent` waits 0.87 s with a fixed pool.

**The ladder itself is not explained.** A process that is frozen for 1 s gives a longest wait of 1,012 ms, and before this change gave
`space` too. That suggests machines or links that froze for 1/16, 1/8 and so on up to 2 s, but it was not tested on real machines. If so, the frozen
instance's own clients will still wait that long.

## The first second

In nine starts of *customers* the first quarter of a second had a longest wait of under 45 to 144 ms, nearly all of it the hub waiting for leaves. An empty
table has one leaf, and the first few transactions on each origin fight the hub for it until they think again about where to run.

With 300,000 accounts and no warm-up, four runs each in turn, at 72c8d53:

| | longest wait, ms |
|---|---|
| think again after 10 ms | 73 (55-362) |
| forward to the hub even when the leaf is here | 63 (57-76) |
| *chosen:* think again after 2 ms | 52 (48-53) |
| both, and act on 2 misses instead of 8 | 46 (33-82) |

The choice was not run with ten million accounts, nor between machines, where more waits will now count as slow.

```sh
make scorecard FLAGS="--cases sudden-start --hold 4s --rounds 5"
```

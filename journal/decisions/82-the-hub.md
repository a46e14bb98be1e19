# What the hub spends on a transfer

Once all transfers are gathered on the hub, its threads are the limit. Its profile was flat: no function
had 5%. Four changes were made from profiles on a heavily loaded machine, and measured **only together**.

1. **Only the reply waits for the log** (384e4a6). A forwarded transaction used to keep its whole state, a
   timer and a waker until its record was durable, so each new one began in cold memory. Now it ends at its
   commit, and one task sends the replies as the log reaches them.
2. **Reference counts are kept off the cache lines of what every transaction reads** (0424a15). Reasoned.
3. **Latches spin before they sleep** (dd15f5d). In *banks*, 15% of the hub's time was in `futex`, and a
   sleeper keeps the latches that it already has.
4. **The hub's own clients wait in line** (afb054b). They have a task each, against eight workers for all the
   others. Under overload an eighth of the connections made 58% to 68% of the transfers, the dearest kind for
   the hub, while the rest waited. Now 86% are forwarded, near the fair seven eighths.

Closed loop, 8 threads, a quiet 32-core machine, one run of 3 s each, books not checked:

| | transfers/s | p99 | hub µs a transfer |
|---|---|---|---|
| *banks* before (1d719f2) | 45,000 | 176 ms | 114 |
| after | 111,000 | 60 ms | 68 |
| *customers* before | 132,000 | 75 ms | 60 |
| after | 176,000 | 23 ms | 48 |

**Not adopted.**

- *Huge pages.* Under half of the hub's memory was on them, probably because the allocator returns 64 KiB
  pieces to the system. With `MIMALLOC_MINIMAL_PURGE_SIZE=2048`, *even* on 16 threads gave 241,000 and
  190,000, against 194,000 and 184,000. That is within the noise, and it would cost memory in every process.
- *Fat LTO with one codegen unit.* The build took up the whole 170 s that it was given, so it is not known
  to have finished, and there is no figure.
- *Prefetching the five leaves together.* Cache misses in the trees are about 15% of the profile. Not tried.

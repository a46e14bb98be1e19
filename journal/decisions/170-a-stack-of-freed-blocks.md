# What the hub spends, again

**Problem.** A transfer cost the hub 55 to 74 µs, and the aim was 35. **It was not reached.**

**The profile** is flat, and mostly waits for memory. These machines have no counters of instructions or cycles, so it is
`perf record -e cpu-clock`, folded by source line. *customers*, near the limit:

| share of the hub | |
|---|---|
| 24% | its own eighth of the clients, of which their sockets and sessions are over two thirds |
| 15% | interpreting the procedure |
| 16% | latching, checking and applying |
| 15% | finding and reading five leaves, nearly all cache misses |
| 12% | atomic instructions, spread over the lines above; none has 2% |
| 6% | the allocator, mostly loading the link of a free list |

At 60,000 a second another 17% is threads being woken and put to sleep.

**Measured** on a quiet 32-core machine: 8 instances, 24 disks, 3,000 connections, 2 million accounts, one binary that chose
by its environment. Two runs each of 5 and 7 s, in one order and then the reverse; the first was on a disturbed host. That is fewer
and shorter than our rule asks, and the books were not checked.

| | closed loop, transfers/s | hub µs there | hub µs at 40,000 |
|---|---|---|---|
| before | 185,000; 208,000 | 58.6; 56.0 | 78.2; 65.4 |
| requests wait for company (b2f38c5) | 190,000; 215,000 | 59.1; 53.5 | 72.6; 64.3 |
| **and a stack of freed blocks** (1ec445a) | **216,000; 227,000** | **52.8; 50.4** | **64.9; 62.0** |
| the same with jemalloc in its place | 154,000; 209,000 | 65.8; 55.0 | 67.8; 64.2 |
| the stack, 16 threads and 16 workers | 203,000 | 60.3 | 61.9 |
| the stack, 12 threads and 8 workers | 196,000 | 51.4 | 67.5 |

- **The stack.** mimalloc reuses a freed block only after all others of its page, so each transaction began in cold memory.
  Each thread now keeps its last 32 blocks of each size. jemalloc (`tikv-jemallocator`, `thp:always`) does that by itself and
  would have spared us the `unsafe`, but was no faster than mimalloc alone.
- **Company.** With eight or more requests under way, an origin holds a request until half as many again have come, or for a
  tick of the timer. I expected a fifth, and got 3% in both pairs, which is inside the spread between runs; the median wait rose by 0.5 ms.
  So it was removed, though a packet costs more between machines and with TLS, where it was not compared.
- 830d6af copies plain arguments without evaluating them and saves two allocations. It was not measured alone.

**Held for 60 s, 200,000 was missed** (5afb651, 10 million accounts, default caches, one run, on a host that kept the machine
waiting for 2.6 of its processors on average). *customers* settled 140,000 a second, and fell behind from the first second. Offered
600,000 straight afterwards it settled 114,000, which is 82% of that, and the largest instance peaked at 1.4 GB. An earlier run of 25 s at
180,000 kept up, with p99 183 ms. The other cases were not held. *banks* at 170,000 for 6 s had p99 65 and 103 ms and cost the hub
64 µs; on 16 threads with 12 workers, 109 and 255 ms and 74 to 77 µs. So twelve stays.

**Not built.**

| | why not |
|---|---|
| The origin sends the access set | Predicting it is 2% of the hub, and decoding it would cost about as much. |
| The origin finds the leaves (6%) | It would have to keep the inner nodes of trees that it never reads, and would miss more than the hub does. |
| Deal each hot row to one worker | The hottest row of *banks* is in a quarter of the transfers, which caps that worker at about 160,000. |
| A reference count for each worker on the catalog, plan and program | About 2%, which we could not have measured. |

What would reach 35 µs is a hub with no clients of its own (7 µs), and procedures compiled to run without futures.

```sh
make scorecard AGAINST=old/conclave FLAGS="--cases customers,high-*"
```

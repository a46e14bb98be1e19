# Waking fewer threads

**Problem.** In a profile at 80,000 transfers a second, a quarter of an origin's time and an eighth of the hub's went to waking threads and putting
them to sleep. On these virtual machines one such round costs about 17 µs. Tokio's pool wakes a thread whenever two tasks are ready, and an origin had twelve
threads for one thread's work. [Journal 2](02-runtime.md) had found that "the scheduler is not where the CPU goes", with 20 µs requests on a saturated machine.

| option | why not |
|---|---|
| Fewer threads for each instance | Any instance may become the hub, and tokio's pool cannot be resized. Reasoned. |
| Keep the spare threads blocked in tasks | Tasks that have yielded on such a thread would be stuck with it. Reasoned. |
| **One queue, and a further thread only once that has not been empty for a while** | Chosen (316b5ad has both pools, f92184a only this). Tokio keeps the sockets and timers. |

*customers*, 8 instances, 24 disks, 3,000 connections, a quiet 32-core machine. **One run of 4 or 5 s each,** books not checked; the first row's host was disturbed.

| | at 40,000: hub µs | the other seven | p50; p99 ms | at 150,000: hub µs | the other seven | closed loop |
|---|---|---|---|---|---|---|
| work stealing | 70 | 107 | 4.2; 20.4 | 57 | 59 | 161,000 |
| patience of 60 µs | 67 | 104 | 4.1; 7.9 | 53 | 62 | 184,000 |
| 200 µs | 61 | 92 | 4.9; 9.2 | 53 | 54 | 171,000 |
| 600 µs | 56 | 87 | 6.0; 10.9 | 50 | 48 | 186,000 |

The patience is 400 µs. Against bd4fd95, in three runs of 10 s in turn with verified books (cacbc14), *even* at 40,000 costs the hub
**56 µs (54.8 to 56.3) instead of 72 (69.7 to 73.2).**

**What it costs.**

- **About 3 ms of p99 at that rate:** 10.2 (9.7 to 10.3) against 6.9 (6.9 to 11.4). We took that, since processor time is what limits the rate within 25 ms.
- Interactive transactions over 32 connections fell from 6,200 to 4,400 a second, as each of their round trips waited in the queue. So their statements
  call `Runtime::hurry`, which cuts the patience to 20 µs for 5 ms.
- A task that computes for long holds up others for some milliseconds, until the watcher calls a thread.

**Wrong guess.** I expected a fifth off the hub at any rate. At saturation its threads never slept, and nothing is gained: see [222](222-the-ceiling-of-one-machine.md).

```sh
make scorecard AGAINST=bd4fd95/conclave FLAGS="--short --cases even,high-even"
```

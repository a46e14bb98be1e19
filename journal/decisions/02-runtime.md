# How an instance uses its cores

**Problem.** One instance must one day run 100,000 transactions a second from 3,000 connections, and the
same code must replay from a seed. On the one-machine benchmark eight instances, 24 disk servers and the
load share 32 cores, so CPU for each request matters as much as the peak.

**The interface came first,** since every layer waited for it: an explicit `Runtime` handle, and futures
that are `Send`. That admits all three models below, so the trial could follow. It rules out one thing,
thread-per-core with state that is not shared. That would need each transaction's pages to be on one
core, and a transfer touches several unrelated ones (reasoned, not measured).

## The trial

`cargo run --release -p conclave-runtime --example threading -- RATE SERVER...` (from 1c3e5b0). A server
process takes 3,000 connections. Each request computes for 20 µs, 5 of them under shared latches, one of
which every request takes; then it waits for a group commit. Three rounds, alternating, on a 32-core
virtual machine that was **busy with other work** (load 28 to 70). CPU time repeated well. Rates and
latencies did not, so only their best value or their order is given.

| server CPU for each request, median (range), µs | 15,000 a second | 100,000 a second | best rate seen |
|---|---|---|---|
| one thread | 38.5 (38–39) | cannot | 24,000 |
| 4 threads, work stealing | 50.5 (46–52) | | 89,000 |
| 4 threads, a reactor each | 50.8 (49–51) | | 100,000 |
| 8 threads, work stealing | | 43.9 (43–45) | 144,000 |
| 8 threads, a reactor each | | 42.1 (40–43) | 175,000 |
| 32 threads, work stealing | 57.2 (54–59) | 46.4 (44–50) | 206,000 |

With one request in 10,000 computing for 30 ms, as a report might (`REPORTS=1`, 8 threads, 100,000 a
second), p99 in the three rounds was 267, 149 and 48 ms with stealing, and 1,400, 427 and 109 ms with
reactors.

## Decision: work stealing, with dedicated threads for heartbeats

Reactors saved nothing at low load and about 4% at high load. Against that, they were two to five times
worse behind slow requests. And a hub's work arrives on seven connections, not 3,000, so dealing out
connections would not spread it (reasoned). `Runtime::dedicated` remains for work that must never wait,
and is all that the reactor arm of the trial needed.

## What we learned

- **The scheduler is not where the CPU goes.** Even on one thread, 18 of the 38 µs are
  not the request's own work; we put them down to its two system calls. Fewer system calls is the lever.
- **Idle threads are not free.** At an eighth of the peak, 32 threads cost 13% more than 4, and half as
  much again as one. Instances that share a machine should each get about their share of its cores.
- **Stealing does not hide a long computation.** Even its best p99 was twice the target. Long work must
  yield every millisecond or so.
- Timers have a grain of 1 ms, and the simulator copies that, so nothing may depend on a finer one.

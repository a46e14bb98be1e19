# Confirming membership for every read

**Problem.** No answer may leave an instance until it has confirmed, after looking, that it is still a
member. That is some 100,000 questions a second, and leases are ruled out, as no safety argument may
mention a clock.

**Decision** (e42c1cf). Each node has one round to the vote disks in flight, and all who ask meanwhile share
the next. There is no timer: the busier the node, the larger the batch. Rounds have their own connections,
on the ordinary threads, so the heartbeat thread stays idle.

## Measured

`cargo run --release -p conclave-cluster --example confirm`: one node with four threads and three vote disks
in one process, on a 32-core machine that was busy with other work (load 35 to 70). Ranges are over two or
three runs, interleaved with the variant below them. Processor time includes the disks'.

| variant | 16 callers: thousand/s | µs of processor each | 128 callers: thousand/s | p99, ms |
|---|---|---|---|---|
| ask all three (2dbda59) | 95–103 | 17–20 | 544–624 | 0.3–0.4 |
| ask two, and the third after 2 ms (616534d) | 82–96 | 15–19 | 403–494 | 0.4–3 |
| ask all three, again | 92–109 | 12–20 | 613–690 | 0.4–0.5 |
| ask all three, and yield once first (cf74a0e) | 141–184 | 7–11 | 764–843 | 0.4 |

We expected asking only a majority to save a third of the cost. It saved about a tenth, which is within the
noise, and gave up taking the faster two of three. It was removed in bb3e050. The yield stays: without it the
round starts as soon as the first caller has woken it, and the callers just behind wait for another.

A lone caller waits 55 to 80 µs, and its round costs 100 to 140 µs of processor time. So a moderate trickle
of reads is the dearest case for each read. Pacing rounds by a timer would cap that, but timers here have a
grain of 1 ms, which every read would then wait for. We did not build it.

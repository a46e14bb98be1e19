# Where a request's time goes

**The problem.** An operator who sees a high p99 needs to know what requests wait for, and so do we. But the hub
has some 50 µs for each transfer, and is bound by cache misses. Two clock reads round each wait, or one shared
histogram, would show in the main figure.

## Options

Only the last was built. The objections to the others are reasoned.

| | against it |
|---|---|
| Time every wait, into counters for each thread | A transfer has about five waits on two instances. And no thread-local state is allowed, since one simulator process holds many instances. |
| Have each session publish its state, and sample them all on a timer | It gives no latencies. Forwarded work has no session on the hub. |
| Time a few requests in full, with clock reads round each `await` | The time from a wake until a thread is free would count as the wait itself. An overloaded hub would look like a slow disk. |
| **Time a few in full, through their waker** | It needs a waker of its own, which only those few pay for. |

The stopwatch sees each poll and each wake, so `processor` and `processor queue` need no mark in the code, and a wait
that nobody marked shows as `other`. What kept a page (another cache, the disk, a recovery) is known only when it
has come, so that time is moved afterwards. A forwarded request carries its weight, one byte, so that the hub times
the same requests as the origin, and its part can be subtracted. Two separate samples would leave mostly noise.

The busiest keys are the last 8,192 rows of timed transactions, counted when `top` asks. A sketch of heavy hitters
would need decay and tuning; a ring has neither.

## What it costs

Before is b7568b2. *even*, release builds without LTO. The machines have no instruction counters, so these are from
cachegrind, on one instance, for each transfer:

| | timed | in the profiler | reading clocks |
|---|---|---|---|
| before | | 0 | 576 |
| ecbb5d6, at 400 a second | all | 3,128 | 1,581 |
| now, at 830 a second | 1 in 17 | 175 | 612 |

A whole transfer was about 115,000 there. Of the 3,128, 1,300 were a linear search for the latency's bucket, now gone.

Processor time of three instances for each transfer at 12,000 a second, on three 2-core virtual machines, old and new in turn:

| | pairs | before | median difference | mean | range |
|---|---|---|---|---|---|
| 500 samples a second (ecbb5d6) | 12 | 86 µs | +2.1 µs | +3.5 µs | −5.0 to +13.1 |
| 50, and 500 only while `top` runs | 15 | 96 µs | +1.6 µs | +4.1 µs | −2.1 to +20.9 |

The first line made us lower the usual rate. The second then showed that this method cannot tell the two apart: the same
binary varied from 71 to 108 µs. So **a cost of up to 2% is not ruled out by the clock**, although the instructions say
0.2%. It was not measured at the highest rates, where the number of samples is the same and their share smaller.

## Wrong guesses

- That a waker may read the clock. The simulator wakes under its one lock, and the first test hung. Hence
  `Runtime::now_in_waker`, which there says nothing.
- That charging time when a request ends is enough. With the hub paused nothing ends, and the table would be empty just
  when it is wanted. So `top` also counts what is under way. On real machines it showed 87 requests in `forwarding` for two
  seconds, and then their time under `recovery`.

# 898. A statement is counted at its origin, in a table of its thread

**Problem.** Nothing named a statement once it had ended. Ledgers that lost most of their rate to a decline or a rerun could not see which statement was to blame.
A payment costs a hub about 11 µs, so 2% is some 200 ns, and less than a few contended cache lines.

**Where to count.** None of these was timed, and neither was the result: the cost below is reasoned.

| option | why, or why not |
|---|---|
| Where the statement runs | It has each statement's own time. But it loads the hub, which is the bottleneck; counts replays; and loses the counts with the hub. |
| **At the origin, as the client is answered** | Exactly one count for each answer, on every path. The hub does nothing for a call that succeeds. |

Failed attempts and declines are counted where they happen, since a reply has no field for them. The view adds both up by role and shape.

**Where to keep the counts.**

| option | why, or why not |
|---|---|
| Atomics in the shared statement | All threads would write one line for each payment. |
| A table in each session | Thousands of sessions make it cold and unbounded, and each that ends must be merged. |
| **A table for each thread** | A call costs a lock that only its thread takes, and a look-up by two integers. The memory is bounded by the threads. |

The price is that threads evict by themselves, so after evictions a row may lack a part of its calls. `dealloc` shows that.
Eviction goes by calls plus milliseconds: by calls alone, a flood of new texts would push out the rare slow statement that the view is read for.

**Time.** A hub's reply has no times, so statements that ran together get equal parts, and `shared_time_calls` says how often. Giving each the whole would make a pipeline of 100 look 100 times as dear.
The sums are floats: 3,000 waiting sessions overflow 64 bits of nanoseconds in 71 days.

**Identity.** It is a hash of the tokens without literals, made once for each parsed statement. The tree would tell tables of one name apart, but only after binding, and anew with each plan.
A simple query whose literals cannot be lifted is parsed for each call, and so is hashed for each too.

**The role** is the one that logged in, as in `pg_stat_activity`. A batch may change its role midway, and a text that was counted for the wrong one would be shown to it.

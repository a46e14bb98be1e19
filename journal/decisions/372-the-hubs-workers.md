# The hub's workers

**Problem.** A transfer cost the hub 56 µs, where 300,000 a second needs about 15, and 16 threads were no faster than 12. For each call it made a boxed future, a script, a
configuration and a prepared statement, and it took the membership's mutex under its latches.

| option | verdict |
|---|---|
| A second, short executor for calls | It would repeat the rules for conflicts, locks and declining, to save perhaps 2,000 instructions. Reasoned. |
| A future for each call, on a script from a pool | Each still needs an allocation of several kilobytes. Reasoned. |
| **Workers are tasks that keep one script. One that has to wait gives up its seat and the rest of its group** | Chosen. A call that does not wait costs no task, timer or boxed future. |
| The origin sends its predicted keys | Not built. A second prediction costs the hub about 500 instructions on `schema.sql`, but much more where keys are computed. |
| Forwarded reads as fetches of rows | Not built. |

With it came: leaves found for 16 calls together; a catalog and configuration for each worker, so that no reference count is shared; a view that is read without a lock; one age for a
group; and a request's first 100 ms without the pulse's lock. **These were not measured one by one.**

A quiet 32-core machine, 8 instances, 24 disks, 3 million accounts, closed loops of 2 to 6 s, three runs each in turn, books not checked. Hub µs for a transfer:

| | before (9cc61b43) | after |
|---|---|---|
| *customers*, 6,000 connections | 61; 60; 56 | 57; 55; 52 |
| *customers*, 64 pipelines | 40; 43; 43 | 43; 45; 45 |
| *banks*, 3,000 connections | 69; 73; 68 | 69; 60; 59 |

The rates did not differ beyond their noise. Both settled about 185,000 single calls a second between stalls of one or two seconds for room in the logs, which were still small.

**Wrong guess.** I expected a third off the hub, from the shared cache lines alone. It gained under a tenth on single calls, and nothing in pipelines. A point read even rose from
43,000 to 46,000 instructions when an instance's own clients began to use the queue (the second figure is without link-time optimisation): a message, its decoding and its reply cost what a script did.
The profile is still flat. Its top is misses of the cache while leaves are found (14%), copies (4%) and packing the log (4%).

**What failed.** Reading the clock through `rustix` would save about 70 instructions in each of a call's seven readings. It crashes under valgrind, which unmaps the vDSO that it looks for.

**Not tuned.** Workers narrow above 35 lost runs for 100 calls, and widen below 20. No other thresholds were measured against these alone.

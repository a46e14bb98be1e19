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

## More threads

With eight instances on 32 cores the hub has twelve threads. a71373b5 gave it twenty, and narrowed its workers above 35 lost runs for 100 calls instead of 50. The same machine and ledger,
with larger logs and cheaper trees; three runs of 2 to 4 s each, in turn. Only the books of *banks* were checked, and verified.

| | 12 threads | 20 threads |
|---|---|---|
| 64 pipelines, thousands a second | 369; 416; 412 | 362; 447; 416 |
| their hub µs | 28; 26; 26 | 43; 37; 39 |
| their lost runs for 100 calls | 10; 10; 10 | 24; 26; 26 |
| 6,000 connections, closed, thousands a second | 223; 239; 240 | 244; 249; 243 |
| p99 ms at 200,000 single calls | 20.6; 20.6; 20.7 | 142 (a disturbed host); 18.6; 21.4 |
| p99 ms, full mix at 40,000 with threefold bursts | 102; 150; 149 | 191; 129; 142 |
| *banks*, just loaded, closed, thousands a second | 224; 214; 219 | 209; **10; 103** |

**Taken back.** The further threads mostly ran calls that were lost to conflicts, or waited. The stalls of *banks* began right after its tables were made anew. Their cause was not found, and
need not be the threads.

**All three targets are missed:** 15 µs, 16 useful cores, and 300,000 single calls. A single call costs the machine 117 µs: the hub 43, the origins and standbys 45, the disks 11 and the bench 18.
So 32 cores would be full at about 270,000, whatever the hub's width. Why the bursts of the full mix take so long was not looked into.

# Hostile clients

We attacked real processes on loopback. All figures are single runs of a test build, on a 32-core machine busy with other
work, with two worker threads.

**Strangers.** Each cluster listener bounded its unfinished handshakes by refusing newcomers, so 256 or 1,024 idle sockets
kept members out (seen in the code, not run). More places or a shorter deadline only change the attacker's rate. Now a
newcomer always gets a place, and the host that holds the most loses its oldest. With 1,200 renewed sockets on each of six
ports, a killed instance rejoins.

**Huge statements.** We had assumed that the limit on tokens and the budget for large messages were enough. But the budget
counted bytes of text, and a tree takes some 70 times that.

| 24 connections, each with a 1 MB statement | peak memory | another client's longest commit |
|---|---|---|
| budget in bytes of text | 1,707 MiB | 2,124 ms |
| weighted by 64, and run beside the workers | 643 MiB | 15 ms |

The two changes were not measured apart. The administrator is exempt: four loaders at a time could hold the whole budget
while they wait for a table that a fifth holds (reasoned).

**Short statements were worse.** Two connections that each sent `md5(repeat('x', 16000000))` 200 times over, 5 KB of text,
kept both workers in the planner's constant folding for 13 s, and the instance resigned as hung. Options, all reasoned:

- Run every role's work beside the workers. It is complete, but each payment would pay for a change of thread.
- A clock in the evaluator. A statement's fate would depend on the machine's load, and the simulator could not test it.
- Count the bytes of long values, give way every 4 MiB, refuse a row beyond 256 MiB, and fold no costly call. Chosen: a
  payment pays one test of each value's kind (not measured). It bounds one connection, not the sum of hundreds.

**Fuzzing** found no crash. It did find that CRC-32C accepts eight bytes of ones followed by zeros. Every format also
demands a version or a salt, so that is still an error. Messages need no hand-written samples: padded with zeros almost
any prefix decodes, and what decodes is mutated further.

**What TLS costs is still open.** Two release runs each way, on six shared cores of the busy machine (2 instances, 4 disks,
200 connections, 10,000 transfers/s offered for 11 s): the cluster used 20.7 and 23.9 s of CPU without it, 23.6 and 22.0 s
with it. But p99 was 18 and 9 ms without, and 1,327 and 371 ms with, from slow spells of one to three seconds. We cannot
tell whether TLS or the machine's other work caused those. It needs a quiet machine.

## Hundreds of connections of one role

All of the above bounds one connection. The sum of them was still unbounded (reasoned), for memory and for time.

**Memory.** Asking the allocator how much the process holds would miss nothing, but could not say whose it is, and the
simulator could not test it. So what a client can make us keep is charged to one budget, of which a role may hold as much
as it leaves free. The first draft charged each message 32 times its length for the tree that it might make. That would
have refused 3,000 honest connections sending the same 3 KB pipeline, so a statement is now paid for once, however many
share it.

**Time.** Pausing between rows is not enough: the scheduler is fair to connections, and a connection's first slice can
take a second before anything is known of it. A permit taken at each pause would miss that slice. So `wire` times each
poll of a role's requests, counts those of requests past 1 ms, and puts a role that wants more than a quarter of the
threads behind a gate. A clock decides only who runs next, never an answer. The administrator is not timed; a role pays
two readings of the clock for each poll. A hub declines forwarded work that handles over 1 MiB for a row, so that the
cost lands where the gate is.

200 connections of one role against two threads, beside one client that commits (single runs, test build, busy machine):

| attack | the other's commits in 2 s | its longest | growth of the instance |
|---|---|---|---|
| `md5` of 8 MB for each row | 2,284 | 10 ms | 37 MiB |
| an endless loop | 1,098 | 9 ms | 54 MiB |
| ever more prepared statements | 2,292 | 9 ms | 363 MiB |
| ever more portals of 100 KB | 1,175 | 8 ms | 243 MiB |
| 18 MB of variables, then a sleep | 1,149 | 15 ms | 233 MiB |
| a result of 16 MB, never read | 1,097 | 14 ms | 243 MiB |
| 64 threads that begin logins and hang up | 1,328 | 23 ms | |

A role's share is 192 MiB, and another run with prepared statements grew by 521 MiB, which failed the test. Their guessed
weight was doubled after that.

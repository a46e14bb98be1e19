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

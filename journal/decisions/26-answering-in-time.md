# Answering a blocked request in time

**Problem.** A request that a failure blocks must get 57P03 or 08007 within 10 s. The audit saw 10.1 to 11.6 s.
Each wait had a limit of 10 s, and a request could meet several in a row, or wait behind others that did.

| option (reasoned) | why not |
|---|---|
| One deadline for every request | It would end loads, reports and `pg_sleep`. |
| Add up each transaction's slow waits | A long scan of busy disks looks the same as a blocked one. |
| **A deadline of 9 s, lifted when the request shows that it is long** | Chosen (593ae46). |

A request is long once it has been through 128 rows, has slept, or has waited for its client. Each wait keeps a limit of
its own, now 8.5 s, which usually comes first and can tell "no effect" from "unknown". One task looks at
all deadlines ten times a second, so a request still has no timer.

Those **pipelined** behind a blocked request are refused at once. Those **queued** for its rows are dismissed with it,
since each would be blocked for as long in its turn. Waiting for a row is no failure, and does not count.

In the simulator, with disks paused or frozen, also just after an eviction, all are answered within 9.5 s.
What is left: a long request that meets two failures in a row waits for each, and so does one that had first
waited for a row.

**A change of schema** recalled the catalog from all instances, and if one was silent, all had given it up and
waited. It now calls the roll first, and waits alone. An instance that falls silent in the millisecond between still
holds everyone up.

**The load that hung.** A COPY of 60 million rows once got no answer after its instance was evicted. With a
load paused at a random rare path and evicted, 200 seeds all end by an error of the wait itself. With
e8ea995 undone, 84 of them would hang but for the session's last resort: the load waits for spare pages, without a limit,
from a task that died with the incarnation. That commit is 14 minutes older than the report. That the load
ran on an older build is likely, and cannot be shown.

# 1062. Members that are loading, cold or split

## A loader was evicted as slow

The guess was that its heartbeats had queued behind its own data. **That was wrong:** its link carried 10 to 38 MB/s of 400. Its host withheld over four of its eight cores, from the moment that it began to work.
A full link does the same in the simulator.

| option | |
|---|---|
| Give heartbeats a priority | It helps only in the sender's own queue, and not with a host that withholds the cores. |
| Hold the load back when heartbeats are late | The verdict comes within a second, sooner than the queue drains. A window that is always on would also slow flushes on devices whose latency varies. |
| **Excuse it** | Chosen. Its eviction loses the work, and the next loader fares no better. |

A member says in its heartbeats that it is loading, and may then be ten times as late. A hub that others work through is not excused, nor is one that crawls, is starved or is stuck.
An open load keeps the excuse even while its client sends nothing.

## A newcomer

It had no filters, and loaded them only as clients asked. Now it reads the manifests when it joins, loads at once what an idle member would come to hold, and has the others look for it meanwhile. Until then `/ready` says `warming up`.
Logins are not refused, since a client may know no other instance. The control node and a hub never say so, or all might. **The gain was not timed.**

## A split without sites

The side that can do without the disks it has lost now goes first in any cluster, as it did [between sites](500-sites.md). The stall falls from about 8 s to under 4, in the simulator.

## A cut to the third site

It still costs 3 s. That vote must stay online, since the other site may be lost next, and marks, metadata and stamps go to every disk that is online. So the cut site's members cannot stay, unless others relay their requests. That was not built.

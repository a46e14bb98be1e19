# Heartbeats in a large cluster

32 instances did not form on five cores, nor within 45 s on a busy machine of 32. Reading the code showed six costs that grow faster than the cluster:

| cost | grows as | now, beyond eight nodes |
|---|---|---|
| every node calls every other 14 times a second | N² | up to four times less often, but for busy homes and peers that seem slow |
| each call and answer makes a new report of all nodes and disks | N³ | one report serves for up to 30 ms |
| each beat to each vote disk reads and decodes all reports | N³ | one disk gives them, and the others only the first 23 bytes |
| any alarm, such as one late answer, makes all that ten times as frequent | | least gaps of 30 and 150 ms, and beyond 16 nodes a late answer is no alarm |
| judging who is slow takes the median of all links, for each node | N³ on each | only for a node that fails the cheaper tests |
| the best group among newcomers that are still meeting | 2^N | 512 branches, and then greedy |

Up to eight nodes nothing changes. With 32 and 24 disks the simulator counts 20,000 packets and 25 MiB a second, and with 64 it counts 55,000 and 154 MiB.
The changes were made together, so none has a figure of its own.

**Detection is as quick.** The longer wait before a call does not count as silence, so a hiccup of 1.7 s is still borne. One of the many callers is always about to
call, and any link's timeout leads to a verdict. Among 32 in the simulator a killed node is out within 0.1 s, a paused one within 2.4 s, a paused home within 1 s,
and each kind of slow node within 3 s.

**Not built.** Calling only a few neighbours, or gossip, would be linear. But the verdicts rest on every link: one bad link of many must cost one end its seat.

**A wrong guess.** I expected these to bring 32 idle instances to about one core. On a machine with a load of 80 they took 3.4 to 4.0, with a flat profile: half in the
membership's thread, a fifth of that in B-tree maps, and the rest in waking threads. So a report's contacts became a sorted vector.
On five cores of that machine the 32 now serve after 14 s, with no eviction.

On a quiet machine 32 then served after 2.3 s and took 2.34 cores, and 64 served after 6.1 s and took 13. So most of the cost still grew with the cube. Since then, members
beyond the first four read and judge the reports four times less often while they hear everybody, and a member's calls carry no report, as its answers do.
What that gains has not been measured on real processes.

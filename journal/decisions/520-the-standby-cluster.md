# The standby cluster

**The problem.** After the loss of a site, a restore of 12 TB takes hours. A second cluster should be a second behind, readable, and able to take over.

| question | chosen | not taken |
|---|---|---|
| Who carries the stream? | A command without state, which holds both clusters' secrets. Two may run at once: the standby takes only the segment that follows its bookmark. | The standby's control node as a client of the primary. Every instance would hold the other cluster's secret, and that configuration would have to turn round in a switchover. |
| Where is the role? | In the epoch record, so it is fenced like everything else, and a cold start finds it. | A row, which the stream would overwrite. |
| How does a demotion stop writes? | A change of view, after which no commit is admitted. Sessions and caches stay. | Evicting all members. It is simple, but both clusters would start cold inside the 5 s. |
| Rows name members: locks, drafts, sequences. How does a standby avoid taking the primary's node 1 for its own? | It *passes over* the lives that the stream names, and rejoins if it had one of them. After a promotion, all of the old primary's members are simply dead, and the usual sweepers clean up. | Rewriting such rows in the applier, which would have to know every layer's formats. |
| How does a reader see only whole commits? | A row of the root tree says that a batch is unfinished, and a reader that meets it waits. A long reader has a snapshot, as on the primary. | Applying commit by commit, which gives up sorting and the folding of busy accounts. A standing snapshot, for which each write would first read its row. |
| What if the primary dies in mid-batch? | The batch is first made durable in an *inbox* on the standby's disks, so that a promotion can finish it. | Undo. |
| How are two moving databases compared? | Range by range, by digests. For a range that differs, the standby notes the keys that it writes until it has caught up. | Snapshots at one position: none lasts through 12 TB. |

**What the simulator taught.** A planted bug, in which the standby numbers its scratch trees as the primary does, survived at first: the two clusters' test readers sat on different nodes, so their numbers never met.
With batches of 100 bytes and every range delayed, the standby never came within a second of the primary, and the switchover rightly never began.

**Not done.** A switchover ends the old primary's archives, slots and other standbys, since positions are each cluster's own. Nothing fences a primary that was thought lost.
Readers wait while a large change of an existing table is applied. Attached runs are applied as rows, and not attached.

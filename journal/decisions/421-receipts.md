# A disk that restarts without its mirror

**Problem.** Such a disk may have come back without the writes since the last stamp, and no mirror can mend it. So every instance rejoined, to replay every log, although nearly always nothing was lost.

| option (reasoned) | why not |
|---|---|
| A stamp after each write to a lone copy | Four rounds to all disks. Worse, a disk that did go back a moment would be refused for good, where the logs mend it today. |
| Replay the logs without an eviction | A second kind of recovery. Runs that are being written, and zeroed extents, have no log, and rely on their writers' deaths. |
| Members keep their last writes, and send them again | Pages move between members, so the order is lost, and a dead member's writes are too. |
| **Receipts** | Chosen. |

A write to a disk whose mirror is away ends only after a stamp has been raised on that disk alone. The member remembers it, and nothing records it. After a restart each member compares
the disk with its receipt, and says so in its heartbeats. If all agree, the disk is reopened like any other. If not, the cluster starts cold, as before.

It costs one round trip to one disk for each batch of background writes, shared by all that wait, and only while a mirror is away. Logs have no mirrors, so no commit takes a receipt.

- A receipt whose answer arrives after its member has vouched must not count. So seeing the new boot closes the old one's receipts, and that write is made again.
- Writes from just before the mirror went have no receipt. So each member takes one as it adopts the view, unless it saw the fence come after its last write.
- A member that dies with the disk cannot vouch, and a mirror that dies with it leaves no time for receipts. Both still start cold.

**What failed.** The first version read the stamp and then raised it, which tripled the time of a write. A member with a slow link was evicted where it had stayed before, so the disk now adds one itself.
It also had every member raise a receipt in every view, and that extra write of the header made a full device start a new boot.

# Sites

**Problem.** A clearing house must outlast the loss of a site with every settled payment. The epoch record had a place for zones, and the log's quorum a rule for them, but nothing set any.
So pairs, votes and standbys fell where they might, and `status` said "All is well" of a layout that could not lose a site.

**Chosen.** One stretched cluster, with votes as 2 + 2 + 1. A site's loss is no new kind of failure: its members are evicted and its disks go offline by the rules that there were. What is new is only where things are put.

| question | options (reasoned) | chosen |
|---|---|---|
| Where is an instance's site kept? | In `cluster.toml` alone: members could disagree, and each would need a restart. In its seat: a new field in the record and in every heartbeat, so no rolling upgrade. | In the map of zones, under a number that no failure group may have. |
| Who pairs the disks anew when a cluster is given sites? | The command: it can die halfway. | The control node, whenever it finds a pair within one zone. |
| Do copies leave a lost site? | After ten minutes, as for a disk: it needs twice the room, and all would move back. | No. Only the votes do. |
| How do votes come back? | Remember where each was: more to store. | A zone with more than its share gives to one with less. The same rule serves a cluster that has just been given sites. |
| May the third site have two votes? | Commits can pass only one seat. | No. |

**A split between the two sites with data** leaves both with a majority of the votes. The larger side used to win. If it lacked the current disk of one pair it could not work, and kept the other out.
So a side that could let go of every disk that it has lost now goes first. That alone is not enough: the larger side's word could put the other's disks offline a moment before the split was judged, and leave neither whole.
So no disk goes while the members are split and one of them reaches it. The early eviction of a busy hub that still reaches the votes is off for the same reason.

**Hosts matter.** A log ends only where no quorum can have had the next block, even if one failure group lies. With one host in the surviving site, that host and the lost site would be a quorum, and sealing would need an operator.
With two, the five seats lie in three groups after they have moved, and every commit needs all three. Hence the advice of three hosts in each, and `status` counts groups.

**Compactions** wait for a pair that is whole, so that old rows keep two copies. Without a site there is none, and the audit's runs were ten deep after a minute. So they go on once the votes may leave.
What is given up is a copy that could not have been opened by itself.

**A wrong guess.** The planted bug that pairs within a site was not caught at first: the control node had paired the disks anew before the test took the site away.

**Measured,** once each, with a debug build on a machine at a load of 85. `scripts/sites.py` at 1,500 a second: the hub's site lost power, and the longest wait was 2.9 s. p99 was first back under 25 ms about a minute later,
and any site could be lost again 17 s after the return. In the audit no payment was settled for 3.3 s at most. **Nothing has run at 40,000 a second,** nor with a full log, whose check delays a vote's move by a round trip for each 2 MiB.

**Not built.** Four copies. While a site is lost all data has one, and a disk that is away keeps the other site from being lost.

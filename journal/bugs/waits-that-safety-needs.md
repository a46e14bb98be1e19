# The waits for disks that stay

The documents excused several waits that contradict P16 or P18. Each was looked at again. One [was mended](a-machine-with-a-disk-is-waited-for.md). In the others the disks
that answer look the same in two histories, and going on would lose a commit or serve the past in one of them.

| wait | the history in which going on is wrong |
|---|---|
| A cold start without a failure group, or a small one without a vote disk | One group that is there is an old copy, and the missing disks [decided a later epoch](old-vote-disk-loses-commits.md) with it. |
| A cold start, or the sealing after it, with one copy of some log | That disk [went back by less than a stamp](../decisions/42-a-third-copy-of-the-logs.md). Receipts do not help: its server has restarted. |
| A disk restarts as its mirror is lost, and a third is behind | The same. The last commits went to the first two alone. |
| A lone copy lacks a block that its server took, or its end is damaged | The block was acknowledged, and the disk that is away has it. |
| A page is sound on no disk that is online | The disk that is away has it. Only the requests for that page are refused. |
| A disk fails while it is being removed | It has [the last good copy](leaving-disk-given-up.md) of some block. Only the removal waits. |

The first three are known issues, with tests in instance's `disk_waits`. Going on was the behaviour before the fixes that are linked, and their tests show what it lost.

## A disk restarts while its mirror is down

Every instance rejoins, although none is at fault. The disk may have come back without the writes since the last stamp, no mirror can mend it, and only a cold start replays every log.

**Tried.** Letting the members stay. The known issue then passes, but in all 12 seeds of `a_disk_that_goes_back_a_moment_while_its_mirror_is_dead_is_mended_from_the_logs`
some page is left with no sound copy. Data that can be saved now would be lost, so it was undone.

**Not built.** A stamp after every write to a lone copy would make such a disk recognisable. But while any disk is away, each write of a page or a run on its mirror would then take four more
rounds to all disks. That slows the common single fault to spare clients a reconnection in a double one. Replaying the logs of living members needs a second kind of recovery.

## The bound for a disk

P31 allows 3 s. In the simulator, with 3, 4 and 6 disks in as many failure groups and with 4 and 6 in two, the longest stalls were 0.31 s for a disk that died and 2.06 s for one that paused.
While a log may have a single copy, each commit waits for a note on every disk, and notes are not hedged. A disk that pauses then also costs 2.06 s, which is the time until it is offline.
A cluster cannot have fewer than three disks. `disk_waits` has the tests.

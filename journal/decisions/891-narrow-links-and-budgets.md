# Links of limited speed, and a budget for each stage

**Problem.** On real links, recovery's reads delay payments. The simulator had no bandwidth, so it showed no gain from reading less.

**The model.** `World::limit_link_speed` limits what one process sends, and what it receives. Connections take turns of 16 KiB. One queue for all was not built:
the simulator's window is 1 MiB for each connection and it has no congestion control, so heartbeats would wait behind far more than a switch holds.
Without a limit no event is added and no number is drawn. Headers and lost packets cost no bandwidth.

**The test** (`instance/tests/simulation/stages.rs`) has four instances, four disks, round trips of 2 ms, and 32 clients that update rows at random, up to 3,200 a second.
The hub is killed, and is not the control node. Wide links carry 1,250 MB/s, and narrow ones 40. In one seed without a spare, 2,623 pages were lost, with 10.8 MB of redo.
These are milliseconds from the kill until the last survivor reached each stage, as the range of seeds 0 to 28:

| stage | warm spare, wide | warm spare, narrow | none, wide | none, narrow |
|---|---|---|---|---|
| suspected | 14–15 | 14–15 | 14–15 | 14–15 |
| decided | 32–33 | 32–34 | 32–33 | 32–33 |
| fenced; routed | 34–38 | 34–42 | 35–38 | 34–41 |
| locks rebuilt | 37–41 | 37–46 | 37–41 | 36–44 |
| masters serve | 50–55 | 51–62 | 50–55 | 52–62 |
| sealed | 62–67 | 155–161 | 61–68 | 155–161 |
| outcomes known | 79–86 | 175–187 | 80–85 | 176–185 |
| pages open | 78–94 | 171–198 | 117–139 | 552–612 |
| the heir's first commit | 94–99 | 182–204 | 121–144 | 566–626 |
| pages rebuilt | 97–106 | 190–213 | 133–154 | 776–837 |
| a client's longest wait | 101–110 | 195–216 | 132–149 | 644–692 |
| the end of the last wait over 25 ms (no budget) | 102–109 | 198–216 | 135–153 | 782–1,230 |

Each budget is 12 to 35% above the worst of these. Processor time is not counted, so the heir's indexing of its pages is free here.

**Does a narrow link show that repairs delay payments? Yes for the sweep, but mildly.** With `sweep_pages` at 8, so that little is queued, and no spare (three seeds each):

| | pages rebuilt | longest wait | late until |
|---|---|---|---|
| narrow, as it is | 776–837 | 644–692 | 782–1,230 |
| narrow, 8 pages at a time | 1,112–1,173 | 577–633 | 573–633 |
| wide, as it is | 133–154 | 132–149 | 135–153 |
| wide, 8 pages at a time | 494–516 | 135–154 | 135–153 |

So the sweep keeps payments late for 200 ms or more, and only on narrow links. It lasts just 200 ms here, less than its queue of 300 ms, so no backlog builds up as it
does on real processes. Pacing it will make `pages rebuilt` later while clients gain: that budget must then be replaced, by one on the last column.
The refill of a log is not exercised, since no instance starts and no vote moves. The two slowest steps on narrow links are others: the seal takes 120 ms instead of 28,
which fits its 5 MB, and reading the log without a spare takes 430 ms instead of 60.

**The planted bug** `RebuildPagesInTurn` gives right answers, and rebuilds the pages by 162, 284, 1,745 and over 2,000 ms in the four cases.

# 1400. Warm spares are filled from the disks, and stand in with what they have

## The problem

On separate machines a spare borrowed 7,000 pages a second from the hub, and was [thrown away](../bugs/a-half-filled-spare-was-thrown-away.md) unless it had fifteen in sixteen.
Three cuts of the hub in a minute therefore met no spare. The limit is the spare's link: 400 MB of logs and 150,000 pages take about 3 s at 300 MB/s.

## The options

| option | |
|---|---|
| Larger waves of loans, or a sliding window | A trial gave 16 to 26 s. Two spares would pull 2 GB through the link of a hub that is working off its backlog. |
| The hub sends a snapshot of its cache, which stands for the logs | It halves the bytes. But it needs a new argument for pages that are on the move meanwhile, much like the close of a checkpoint, and new messages. |
| The other members read the logs, and send only each page's last version | The spare would stand for nothing until it had its last page. |
| **Read the pages from the disks, and apply the logs** | Chosen. The spare must read the logs anyway, the disks are idle, and neighbours come in one read. The hub does nothing, so both spares can be filled at once. No message changes, so it works at every level. |

## What was done

| change | what it gains by itself |
|---|---|
| Pages come from one mirror, up to 32 in a read, the busiest sheets first, in a window that allows 10 ms of queue. Lone pages, and those with gaps, are still borrowed. | 54,000 to 93,000 pages a second, of which under 1% had to be borrowed |
| A new spare absorbs the dead logs too, and names them in its cover | The third hub in a row has a spare. Not timed by itself. |
| A spare that has over half of the logs stands in. Waiting entries may use the free cache, so they are seldom thinned. | With 450,000 to 510,000 lost pages, of which 42% had copies: 2.7 to 3.2 s. Without a spare, 520,000 to 680,000 took 3.5 to 6.1 s. |
| Such an heir's sweep may queue 12 ms, not 4, and is no longer held to 32 pages | With 4, 10 and 20 ms: 3,156, 2,878 and 2,735 ms, once each, while the pages grew by an eighth |
| Up to four chunks of a log are read and sorted while one is absorbed, and the logs go before the pages | Not timed by itself. |
| Both spares are named after 1 s, not one after 3 s and the other once that is ready | |
| The fitter of the two goes first. A member *ails* if its timers or vote disks are later than twice the median and 5 ms. | Shown only in the simulator. |

The runs are in [the check](../checks/a-hub-that-is-never-cold.md).

## Why no stale copy is adopted

This is invariant 14 of `pages`. A copy need not be current, but must be a version that its page has had. So a block from the disks counts only if it is the very write that a mark has named, at whatever time.
At a recovery it is used only if it reaches the page's mark, as before.

A cover must name only logs whose every entry is still in some copy. Dropping old copies used to be allowed once the primary's log had been cut, since that round must have retired the dead logs.
That argument would not hold for a log that was listed while an older cut was still under way. Now whoever drops copies gives up the dead logs, in one function. `CoverUnreadLogs` and `CoverForgottenLogs` are the two ways to get it wrong.

A log that was absorbed in part is read again by the recovery, so an entry may be met twice. Replay now passes over an entry that equals the last, and still stops at two different ones of one version.

## What failed

**The second spare stood in unready, while the work went to the first.** Both were behind after a cold start with 1.5 GB of logs, and only the second had read enough. Every page then went from the disks to the second, and on to the first: 12.4 s.
By reading, the second, as the dead logs' heir, did not absorb them for the next hub either, and the next cut cost 7 s more. Now an unready second does not offer, the hub keeps the ready one first, and a spare learns its place with the announcement and not an interval later.

**A spare at the hub's own site became the first,** since it was ready sooner than the far one. A simulation of sites caught that. Of two that are ready, the far one now goes first.

**Reading pages while the logs were still being read** left the logs 100 to 150 MB/s of the link, and it is the logs that let a spare stand in.

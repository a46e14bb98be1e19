# Open: stalls behind slow disks and on saturated machines

**Who found them.** Independent tests of 0.6.0 and of the fixes for vote disks.

| how it shows | cause | what was tried |
|---|---|---|
| A swapped vote disk is put out as slow each time that it returns, if the logs fill the links. | It carries its resync and its refill too, and trails the log. The writer gives it up within a second or two. | A resync whose window follows its queue, and a writer that lets such a disk slow it to half its pace. The disk was put out four times in 75 s with the first, and with both. Neither was kept. |
| Beside a slow pair, a new file, the end of a checkpoint and a new epoch each take some round trips to it. A few payments wait for seconds. | [Stamps and fences must reach it](../decisions/1450-marks-pass-suspended-vote-slots.md), and only it has some pages. | Nothing. |
| When two devices that vote turn slow, commits take up to a second until they are suspended. | The logs and the fence queue behind the pages that are at the devices. | Nothing. A window at the disk server would have to tell a narrow device from a distant one. |
| Drains, `TRUNCATE` and the freeing of space miss their bounds on saturated machines. | They take many steps, and each waits its turn. | Nothing. Urgent tasks go first only within a process, and the simulator does not model them. |

**Tests.** The `known_issue_` tests for saturated machines, in the instance's `stalls` and the session's `bulk_transactions`.

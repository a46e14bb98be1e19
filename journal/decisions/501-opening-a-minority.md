# Opening a minority

**Problem.** If the site with most votes was lost for good, the other held all the data, and no command could open it.

| option (reasoned) | why not |
|---|---|
| Let `--give-up-missing-disks` lower the majority of a ballot | One flag would have two meanings, of which one can lose commits. Paxos would have an exception. |
| Take a backup from the stopped disks | A second recovery, and hours for 12 TB. |
| Keep five seats, three of them offline | Every quorum, of ballots, logs and registers, would need an exception for as long as that lasts. |
| **Put a record on the disks that are left, in which only they vote** | Chosen. All that follows is a cold start, and ordinary moves of votes. |

The layers above needed two small rules. A log that was written on more seats ends where all that are left deny the next block. And a cluster with fewer than three seats takes more at once.
Until it has, a single seat is believed.

**One online vote disk is not enough,** though the design said so. If it was the late one, pages may hold half of a commit whose redo it lacks. The seats that are kept must span two failure groups, or be all those of a zone with data.

**The old majority may come back.** Its record is an ancestor of the new one, so its disks would have been resynced, and a resync keeps a newer sound page. So the new history has another origin.
That was not enough either: of two histories, the one with a majority of its own voters prevailed, and both have that. So the new one names the old in a fork, which needs no new format, and then always prevails.
It also skips 10,000 epochs, so that its disks refuse the other's fences. None of this stops a majority that reaches no opened disk. Only the operator's word covers that.

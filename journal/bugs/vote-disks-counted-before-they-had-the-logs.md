# Vote disks counted before they had the logs

**Found by** independent tests of the disks, of changes of a cluster's shape, and of sites. Each followed the manual.

| how it showed | cause |
|---|---|
| The vote disks were swapped, each after "All is well", and the hub was killed. 390 of 1,100 commits were left. | The refill of the logs ran in the background, and nothing knew of it. |
| After `sites open`, `status` said that the opened site could be lost. 1 of 550 commits was left. | Two blank slots came in one epoch, and counted at once. |
| A site was lost soon after another had been cut off for 3 s, and nothing served. | The same, for a slot that had only been away. |
| An instance was added and not started, and the vote disks were swapped. The database never opened again. | Only the directories that the control node had loaded were renewed. |
| An instance was down during the swaps, and died as it started. Nothing served without a flag. | Only a living writer wrote a cut mark. |

**Mended** by [decision 1300](../decisions/1300-when-a-vote-slot-counts.md), which has the cost. The control node also writes the cut mark and the reach before it opens a log. That mends the vote disk which returned between a ring's making and its first use as well.

**The new simulation found one more.** Each change of the vote slots adds an empty frame to an idle log. A cut releases those, so no new disk gets them, but a reader began there, and called the log damaged: recovery never ended.
It passed over them only if they had been overwritten. It now does so if they are missing too (`a_log_is_read_without_the_empty_frames_that_were_cut_before_its_disks_were_swapped`).

**Clusters that were harmed.** A ring is made anew if its node has had no life, or only one that no other control node has known. Otherwise zeros on every copy could be damage, so that takes the flag, which the error now names.
A log without a cut mark is sealed from its opening, if slots in two failure groups that were sent all of it show that it has not come round.
A sealed log whose blocks went with the old disks may have had commits. No flag overruled that, so the database never opened. The error now names one that gives up all of that log.

**Tests.** `what_status_says_can_be_lost_can_be_lost_after_any_change` (which also passed seeds 100 to 619), the redo tests in `whole.rs`, and the audit's `swap-vote-disks`.

# A reader waits for an instance that is late to the vote disks alone

**Open.** `an_instance_that_is_late_to_the_vote_disks_alone_holds_nobody_up` was run on twelve fresh seeds, with heartbeats and blocks 4.7 s late. In eight a reader on another instance waited for over 4 s.
[The fix](a-sick-instance-stayed-too-long.md) covers less than was said, in two ways.

**A page was being written** (two of the six seeds in which the late instance is not the hub; one was traced). It may not leave before that write has ended, or the write could overtake its next holder's.
Letting it go is the planted bug `ShipWhileWriting`, so the wait stays.

**The late instance was the hub** (all six such seeds). Only a hub that runs most of a real load loses its seat for a queue before the vote disks. This one had too little work.

*Tried:* to treat every hub so. The reader no longer waited, and the instance's other `lanes`, `stalls` and `bounds` tests passed. But the hub of an idle cluster would then be evicted for late heartbeats and blocks,
or a pause of 0.6 s. That evicts a healthy instance to shorten a wait, so it was undone. Handing the hub's role on, with no eviction, was not tried.

**Tests.** `lanes::known_issue_a_late_instance_holds_nobody_up_with_a_page_that_it_is_writing` and `known_issue_a_hub_that_is_late_to_the_vote_disks_alone_holds_nobody_up`.

# A reader waits for an instance that is late to the vote disks alone

**Open.** `an_instance_that_is_late_to_the_vote_disks_alone_holds_nobody_up` was run on twelve fresh seeds, with heartbeats and blocks 4.7 s late. In eight a reader on another instance waited for over 4 s.
[The fix](a-sick-instance-stayed-too-long.md) covers less than was said, in two ways.

**A page was being written** (two of the six seeds in which the late instance is not the hub; one was traced). It may not leave before that write has ended, or the write could overtake its next holder's.
Letting it go is the planted bug `ShipWhileWriting`, so the wait stays.

**The late instance was the hub** (all six such seeds). Only a hub that runs most of a real load loses its seat for a queue before the vote disks. This one had too little work.

*Tried:* to treat every hub so. The reader no longer waited, and the instance's other `lanes`, `stalls` and `bounds` tests passed. But the hub of an idle cluster would then be evicted for late heartbeats and blocks,
or a pause of 0.6 s. That evicts a healthy instance to shorten a wait, so it was undone.

*Mended:* a hub that is not busy now hands its role to a member whose way to the disks is quick, and then sends its work there like any late instance. That passes in 19 seeds of 19. The hot trees must be learnt again.

**What is left has no mend that keeps the other promises.** A reader may not pass a commit that may yet become durable, nor may a page overtake its own write. Both take the late instance's round trip,
unless it is fenced, and late heartbeats must evict nobody.

Two ways to make those cases rarer were written, run and undone.

| attempt | what it showed |
|---|---|
| A late instance sends every commit that it can to the hub, as it does a batch | The reader no longer waited behind a `DO` block that inserts. It still did behind one that scans, and behind a change of schema: neither can be sent. |
| It keeps offering its changed pages to a quicker member, as in a drain | In four seeds it began no write, and nobody waited. But an heir takes pages only into free frames, which a busy cache lacks, and a write that began before the lateness was noticed stays. |

Each would have made a known issue's test pass, and left the bug.

**Tests.** `lanes::known_issue_a_late_instance_holds_nobody_up_with_a_page_that_it_is_writing` and `a_hub_that_is_late_to_the_vote_disks_alone_holds_nobody_up`.

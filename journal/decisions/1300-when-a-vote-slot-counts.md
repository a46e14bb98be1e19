# 1300. When a vote slot counts

**The problem.** No resync touches a ring. A vote slot came online with blank rings, and each part was left to an owner who might be slow, stopped or dead. `status` counted the slot at once.
An operator who swapped the vote disks as `status` allowed kept 390 of 1,100 commits. [The bugs](../bugs/vote-disks-counted-before-they-had-the-logs.md).

**The rule.** A slot counts towards what may be lost only once every ring in the catalog is whole on it.

| option | why not |
|---|---|
| Keep the slot offline until it is refilled. | The refill ends only if the slot takes the new blocks meanwhile, so the writer needs a third state. And a cluster that is short of slots would wait for a copy that its commits do not need. |
| Keep the *disk* resyncing until then. It needs no new format. | A disk that is given a vote, or resumed, is online already. The disk's pages would stay unreadable while a dead log waits for a recovery that needs them. |
| Let `status` ask each member. | Nobody answers for a stopped or unused ring, and the answer dies with the member. |
| **One stored fact, with one owner.** | Chosen. |

**The fact** is one epoch in the epoch record: every ring was whole on the slots that were online then. A slot is whole if it is online and has not changed since. So no code has to clear it: every way in which a slot
leaves, returns, moves or is resumed already dates it. A flag for each slot would have needed a line in each of those.
Below level 7 the control node keeps the number in memory, and tells `status` through a field that those levels have. Its successor finds it out anew.

**The owner** is the control node (`redo/src/whole.rs`). It lists the rings in the catalog, and not those that it has loaded. It writes each directory, and the cut mark and reach of each ring without an open log. It copies sealed logs itself.
A live log is refilled by its writer, who answers only once a frame that names the new slots is on all of them, since a sealer goes by that. The question is a check of no bytes, which releases 0.5 and 0.6 answer too, after their refill.
A block that a refill finds on no disk keeps the slot from counting, and starts a checkpoint.

**Moves** still go by `wait_until_whole`, which reads every needed block again and so proves more. It now renews the catalog's rings too.

**What it costs.** One more epoch after each return of a vote disk, at level 7. A life's start writes two more registers. Commits pay nothing.
A swap is no slower than it was, but `status` now waits for its end. With a log of 200 MB and links of 50 MB/s, on a saturated machine and a debug build, a swap took 2.5 to 12 s until "All is well" in one run, and 17 to 18 s in another. That had come within a second of the disk's return.
The refill still rests for three quarters of the time while its log takes records, and no longer rests beside an idle one, nor for the time that the way to a far disk takes.
It compares the whole log, however short the absence. So a site 80 ms away counts again only after about a minute for each 200 MB, unless a checkpoint comes first (worked out, not measured).

**The six stops for an operator** (cold starts without a failure group, and logs whose end is in doubt) do not gain from this fact. It says which *earlier* blocks a slot has. Those stops are about whether a *later* block or epoch
ever counted, while its writer is dead. The last frame's vote layout already tells the sealer all that this epoch could. Two of them have tests which show that a history with a lost commit leaves the same bytes
(`a_dropped_filler_and_a_lost_commit_leave_the_same_bytes_on_all_three_vote_slots`, `five_vote_slots_in_that_state_have_the_bytes_of_five_that_have_lost_a_commit`). No such proof was sought for the others, and all stay known issues.

# The stream in the order of time

**The problem.** The logs were merged by logical clocks, which count each instance's work. The feed sorted each segment by time, but a commit could still come a segment or a tick before one that had been
answered earlier. A standby's readers saw the same. Reading found four ways:

| way | now |
|---|---|
| A tick has several segments, cut in the order of the logical clocks. | The merge is by time, and only then by position. |
| A tick's boundary was the busiest instance's timestamp. That one passed it at once, and the others only a round trip later. | The boundary is a time too. |
| Members adopt a generation at different moments, and the generation came first. | It counts only against the dead: a log comes whole before the generations that lack its member. |
| The sort put the era before the time. A busy member passes into the next era alone, every 16 million commits. | Only the cuts of open snapshots come before the time, and those agree with real time. |

A commit's time already rode on every message that its position rides on, so no conflict rests on the machines' clocks. A payment does nothing new, with a slot or without.

| option not taken | against |
|---|---|
| Make the timestamp itself a hybrid clock | Eras and sampling count on its steps, and 0.4.0 must serve beside this. |
| Tell all members of each commit while its log is written | That alone would be exact whatever the clocks say. But any silent member would stop all commits, and a slot must hold up none. |
| Carry the clock on the vote disks' answers | A commit has its time before it is written, so it would need a second record, and the disks a new protocol. |
| Merge by generation, era and time, as the feed sorts | It leaves the last two ways. |
| Change the feed's sort | A member of 0.4.0 would give other positions for the same segment. So the collector writes, in place of the generation, a number that makes the old sort right. Nothing else read it. |

**A wrong guess** was a fifth way: that a tick goes on without the end of a dead member's log. No seed reached the wait that was added for it. Listing the logs seals them, so two older waits were needless too.

**What remains.** Two commits with nothing in common, of two sessions on two instances, swap if the first one's clock is ahead by more than the time between them. That time is at least a write of the log and a trip to the client.
After a clock has been far ahead, all commits share its time until the others reach it, and unrelated ones are then ordered only by their tick.

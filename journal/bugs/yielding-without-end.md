# A transaction yielded its locks a thousand times in one instant

**How it showed.** `holders_never_overlap_under_kills_pauses_drains_and_joins` gave a whole transaction 40001, just after a hub had drained.

**Cause.** The lock table called it the victim of a cycle. It gave up its locks and ran again at once, and met the same cycle, 1,019 times with no time between.
So the cycle rested on something that it could not release itself: most likely a pass of its own session, left at the old hub.

**Mend.** One that yields a second time rests for 2 ms first.

**On a hub (0.4.1).** That left 2 s before a 40001 there, and a 40P01 at once for one that had nothing to let go of. A hub now gives such a whole transaction back to its origin, which
[waits the cycle out](deadlocks-that-were-none.md): at once in the second case, and after 64 lost runs in the first, so that ordinary deadlocks stay where their rows are.
`lock_faults::a_hub_leaves_a_cycle_that_lasts_to_the_origin` got both errors before.

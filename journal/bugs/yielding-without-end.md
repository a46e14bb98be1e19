# A transaction yielded its locks a thousand times in one instant

**How it showed.** `holders_never_overlap_under_kills_pauses_drains_and_joins` gave a whole transaction 40001, just after a hub had drained.

**Cause.** The lock table called it the victim of a cycle. It gave up its locks and ran again at once, and met the same cycle, 1,019 times with no time between.
So the cycle rested on something that it could not release itself: most likely a pass of its own session, left at the old hub.

**Mend.** One that yields a second time rests for 2 ms first.

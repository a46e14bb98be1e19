# A steady time, and periods

**The problem.** One number, the greatest time of day that anybody had seen, both ordered commits and dated them. Order needs a number that never falls. A date must fall when a clock is mended.
Four independent tests lost commits by that.

| option | against |
|---|---|
| Hold each member's clock near the median | It does nothing when all step together, or for a member that is alone. |
| Clamp what a member hears | A commit could then rank before one that it rests on. |
| Log the committer's time of day too | Those times fall along a chain of commits, so no cut by them is consistent. |
| Break the stream at each step | It loses every slot and standby to a clock. |
| Refuse whenever a commit's time had to be clamped | Under load no moment is left for as long as the clock was ahead. |
| Let a lead decay | Members would be out of step by a share of each tick. |
| **Chosen: the shared time runs with the monotonic clock** | Its lead over the time of day is then constant, so a tick can measure it and take it off. Dates are exact again one tick after any step. |

A change of the lead is also how a step shows, even across a takeover, so nothing else watches the clocks. It begins a *period*, whose first moment is in each segment and in each volume's name.
A restore takes earlier periods whole, and cuts only the last by time. It refuses a moment that lies in no period, or in two.

**Wrong guesses.** At first a period was believed if no other showed its moments. With all clocks a second behind for two seconds, the simulator then restored nine commits too many.
So a short period between opposite steps is now refused too. And the steady time was to follow each clock forwards, which would have let one wrong clock end a period.

An independent test then broke the first version in four ways. Of two clocks that disagreed, it took the one whose lead had not changed; but that is the newcomer's, if the steady time has leapt to it.
Now only a member that agreed before counts. The time also ran on below level 5, where nothing takes the lead off. And a standby only held its time below its own clock, which claimed too much once it lagged,
and stood still under load. It now measures how far the primary is ahead, and takes that off.

**What no design can do.** Clocks that are all wrong by the same amount, from a cold start on, are the cluster's time. Below level 5 no period can be stored, so the old rules hold during a roll.

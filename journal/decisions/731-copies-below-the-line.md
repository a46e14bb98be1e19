# Copies below the line

**The problem.** A copy's [identifiers](650-numbers-of-two-histories.md) must lie above its original's whatever the clocks say, and below those of a later restore that has never heard of it.
The first took a margin of 2⁴⁸, which is three days of the line by which the second is kept. So with right clocks, two restores in a row put a third below them.

| option | against |
|---|---|
| A steeper line, a smaller margin | Three days become 25 minutes, and only if the drift that outlasts disks being put back is cut to 1,000 identifiers a second. |
| No margin once the line has passed the original | A young copy whose clock leaps by years would be above the line. |
| Note each restore beside the backup | The store may be read-only, and a promotion has none. |
| **Chosen: the second, and no clock moves a copy further than its age allows** | The age is counted by monotonic clocks and stored. It allows half of what the line rises, which is 4,000 times the drift of a right clock. |

A clock that is behind what the copy has inherited is plainly wrong, and takes the margin as before.

**What no design can do.** A restore whose clock shows ten seconds after its original began is either right, or a year behind an original that has counted on for a year. Its rows and its clock are the same.
In the first case it must stay below a restore that follows ten seconds later, and 63 bits have no year's worth of room in every ten seconds. It now takes its clock to be right there.

**What it cost.** An independent test found that the band is no longer a rising function of the clock. If the original began with a fast clock, an early restore takes the margin, and a later one does not.
That stays: it needs a wrong clock, and the bug that it replaces needed none.

Two other rules were built later, and run against the tests of `counter.rs`. Both put those restores in order.

| rule | what it broke |
|---|---|
| Always take the margin | With right clocks, a later restore begins below one that it has never heard of. |
| Never take it after a copy, but begin just above what the original's stored age allows | With a wrong clock, a restore repeats identifiers that its original gave after the backup. |

No third can do better. The early restore looks like one whose clock is a year slow, so it must lie above a year of its original. The later one looks like a restore among right clocks, so it must lie below a restore of the first database ten seconds on.
`no_rule_puts_those_two_restores_in_order` shows that the first bound is above the second.

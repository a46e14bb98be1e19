# 970. Where a slew leaves the time open, wait or refuse

**The problem.** [The fix for slews](../bugs/a-slewed-machine-misdates-a-restore.md) guessed twice, and each guess left a narrower bug.

1. A machine that was being slewed, and was right at one comparison, was believed for 20 ms. It had only been read that this is wrong. A test in which one instance's clock keeps passing
   through the right time, while one vote disk is 0.4 s away, failed in 4 of 4 seeds: it stopped at the first error over 2 ms, which was 2.7 to 6.3 ms.
2. The lead was taken to change evenly through a tick. Restores to the first commit after a slew had begun or ended had a commit too many in 4 of 4 seeds.

Both have one cause. Between two comparisons nothing tells which of a machine's two clocks has gone along with the disks', or since when.

## SQL's time

| option | against |
|---|---|
| Believe the machine only if the disks' median has moved with it | The disks may stop just after the comparison. The same 20 ms, more rarely. |
| Believe it only if most vote disks are on this machine | Exact there, but several machines that follow one time server are slewed alike too. It needs a new message. |
| **Chosen: once the two clocks have parted by a millisecond, the time is in doubt** | Work may wait for a round trip. |

That option had been rejected, because a silent member made each wait half a second. But members need to be asked only after a *step*, which may be a suspend. A slew needs only the disks, and only most of them.
While a right clock is slewed the comparisons come every 4 ms, so the doubt seldom arises, and one that waits for a far disk ends as soon as anybody needs it. The test demands that no query waits 0.1 s.
`was_slewed_rightly`, its 20 ms and `needs_comparison` are gone. A transaction reads as many clocks as before. At level 5 a silent member can still make work wait during a fast slew.

## Restores

| option | against |
|---|---|
| Log the time of day with each commit | Members' times differ by the error of measuring, so two commits that conflict could get falling times, and no cut would be whole. It must be one function of the steady time. |
| Sample the lead more often | A narrower bug again. |
| **Chosen: a change of pace is a step** | Two or three ticks at a slew's start, and one at its end, are refused. The error names the nearest times. |

A tick is dated if its lead has stood still, or has gone on at an established pace, to within a millisecond and the drift that oscillators are assumed to have. So steps of 1 to 10 ms, which were misdated as loosely, are refused too.
*A wrong first guess:* that the pace of one tick predicts the next. A slew from the middle of one tick to the middle of the next gains as much in both, so a pace counts only once the tick before it has gained as well.

**What remains** is the precision of the time itself: a millisecond, and the round trip. A collector's first tick has nothing to compare with, and keeps the 10 ms. Slews that cancel out within one tick cannot be seen by anything that samples.
Between distant sites the leads of members differ by a message's journey, so a change of members may cost a tick. That was not measured.

## The feed's position in large work

`pg_current_wal_lsn()` did not wait for holds on the feed when large work called it, lest that wait for itself. A test showed that this is a wrong answer: another total then moved payments that had been acknowledged beyond the position.
The caller's own commit could also land below it. Waiting only for others' holds would let two such callers wait for each other until both expire.
So a caller gives up its own hold, and waits like anybody. It then has to catch up, and gets 40001 if its sources never stand still. No position is both above all that it has read and known before the others commit.

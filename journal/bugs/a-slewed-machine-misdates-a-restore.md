# A restore to a time was wrong or refused while NTP slewed a whole cluster

It came with [the raw clock](../decisions/820-the-raw-clock.md), and was never released. An independent test slewed the monotonic clock and the time of day of all processes alike, as NTP does on one machine.

| rate | 0.5.0 | with the raw clock |
|---|---|---|
| 4% | 3 of 3 restores exact | 1 of 3 lacked a commit that had been acknowledged 1.1 ms before its moment. `clock_timestamp()` was off by up to 11 ms. |
| 8.3% | not run | 3 of 3 refused: the whole slew counted as steps. `clock_timestamp()` was off by up to 18 ms. |

The test of slews had missed it: it leaves 50 ms on either side of each moment, and accepts a refusal.

**Two causes.** All commits of a tick were dated with the lead at its end, which is off by up to 8 ms at 4%. And between comparisons the time of day ran on the raw clock, which is the wrong one here.

**The fix.** A commit gets the lead of its own instant, between those of two ticks. A change of the lead that goes on at the last tick's pace is no step.
A machine whose clock is being slewed, and which most disks agree with, is gone by until the next comparison. A tick asks for a comparison if a right clock has since parted from the raw one.

| option | against |
|---|---|
| Refuse every tick whose lead has changed by a millisecond | chrony slews for minutes, and none of that could be restored. Measuring across sites is off by as much. |
| Have work wait for a comparison whenever the clocks part by a millisecond | At 8% that is every 12 ms, and one silent member makes each wait half a second. |
| Log the time of day with each commit | Exact, but a new format of the log, and more bytes in every commit. |

**What is left.** Nothing tells at which instant of a tick a slew began or ended, so that tick is off by up to a quarter of what the slew gains in it: 4 ms at 8%.
Steps below 10 ms have always been dated as loosely. Only the last option would end both. At the start of a slew SQL's time also lags until the next tick or comparison.
[Both were ended later](../decisions/970-doubt-rather-than-guess-the-time.md), in another way.

# The steady time runs on the raw clock

**The problem.** [The steady time](640-a-steady-time-and-periods.md) ran on `CLOCK_MONOTONIC`, and members are put in step every 0.2 s. NTP slews that clock, chrony by up to 8.3%.
An independent review had one client insert in turn through two instances, and the feed swapped a third of the commits at that rate, and an eighth at 0.3%.

| option | against |
|---|---|
| Carry the time on a commit's own messages | A commit's time is fixed before its log is written, and so before it hears from any disk. To hear of the last answered commit it would need a round trip first. |
| Have the disks stamp each write, and merge by that | The stamps would have to be logged by a second write, or be lost with the writer. |
| Measure each member's rate against the others' | Slews begin and end at any instant, and each estimate lags by its window. On top of the raw clock it would cover only a broken oscillator, for a multiplication and a lock in each commit. |
| More ticks | At 8% they would have to come every millisecond. |
| **Chosen: `CLOCK_MONOTONIC_RAW`** | The fault model assumes oscillators within 0.05%, which is 0.1 ms in a tick. |

Only the last was built. Three more things let a slewed time of day into the order or the dates:

- A member followed its machine's time of day until its first tick, and a newcomer began with it. All others then leapt to that, each at another instant. Now only the control node begins with its time of day, and nobody follows it.
- A tick measured its own length on the monotonic clock, and so claimed too late a start if that ran slow.
- A backup was dated back from its answer in the same way.

The other uses of the monotonic clock are timeouts and statistics. The lock of a bucket is checked before each change, and a standby takes a length on that clock off a time of day that is slewed alike.

**What it costs.** NTP kept the monotonic clock at the pace of the time of day, and the raw clock drifts from it by seconds a day. After a cold start that lead would look like a step, and the moments of the outage could not be restored.
So each tick takes up to 25 µs off the lead. If most vote disks are slewed by over 5%, each tick sees a step, and a restore refuses those moments; on one machine it did not before.
Slower slews even misdated commits. [Both were mended](../bugs/a-slewed-machine-misdates-a-restore.md).

**Trying it with libfaketime.** That scales the raw clock too, for programs that read it through the C library. The runtime reads it through `rustix`, which calls the kernel's vDSO itself.
So `FAKETIME="+0 x1.08"` does to an instance just what NTP does, and says nothing of a wrong oscillator.

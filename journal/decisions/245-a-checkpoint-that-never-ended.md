# A checkpoint that never ended

**Problem.** On eight machines, with a hub killed or an instance rejoining every 4 to 10 s, two checkpoints ended in eight minutes. The
redo grew to 4.4 GB, and a kill went from costing 0.7 s to 1.9 s. Every change of membership cancelled the round, the next began from
nothing and was paced over 30 s again, and dead logs did not count towards its hurry.

| option (reasoned) | why not |
|---|---|
| Only hurry after a cancelled round | At full speed one took 6 to 9 s there, which is longer than most gaps, and it fills the hub's link. |
| Write first the pages that the last round had not reached | The others are dirty again within seconds, and must be written again. |
| Resume after a death too | The dead log could not be retired with the cut. A standby takes a cut of its primary's log to mean that its predecessors' are gone, and would drop copies that stand for them. |
| **Resume the round, unless a log with records has died since it began** | Chosen. |

A page is marked with the round in which it became dirty. So the old round's cut is still right once no page is dirty from before that
round, whichever generation sees to it, and pages that were dirtied again need no second write. Dead logs now also count towards the
target, and halve a round's time to 15 s.

A death of the hub still begins a new round, but then nearly every page has to be written anyway. So does any other departure, which is a loss.

In the simulator, whose checker compares every cut with what is on the disks, 119 of 240 runs under faults resumed a round, and all passed.

## No standby either

None of that run's failures had a standby. A recovery without one leaves 20,000 to 30,000 pages on every survivor, which then move to the new hub.
Their frames were free but kept their memory, and a standby counted only frames that had none. So one such recovery made the next more likely. It now
takes the memory of any free frame. It also borrows 128 pages at a time instead of 48, which at 3 ms a round trip should bring 140,000 pages in
under 10 s. Both follow from the logs and the code; neither was measured alone.

## Measured

`HISTORY=3000000 scripts/stalls.py target/release/conclave 5 6 1500 20000 15000`, one run each on a shared machine. The books verified against
the acknowledgements. The load fell from 50-80 to about 45 between the two, so not all of the gain is this change's.

| longest wait, ms | no fault | hub killed | the next | both rejoin | restarts in turn | hub paused | all killed |
|---|---|---|---|---|---|---|---|
| before | 59 | 450 | 404 | 38 | 108 | 3,652 | 2,982 |
| b204186 | 34 | 293 | 191 | 72 | 64 | 1,726 | 2,114 |

There, too, no checkpoint ended from the first kill to the pause, as members kept leaving less than 15 s apart. Only the target bounds the redo then.

Repeat: `cargo test -p conclave-pages a_checkpoint_ends_in_its_time`.

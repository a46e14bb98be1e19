# Room in the log for a silence

**Problem.** No checkpoint ends without every member, so while one is silent no log is cut. Rounds ended with an eighth of a log free, however fast it filled.
Payments at [all homes then waited](../bugs/logs-filled-up-behind-a-silent-instance.md) for an instance whose data they did not need.

**Decision.** A writer reports a capacity at which rounds end with as much free as it wrote in the last 4 s (`pages/src/checkpoint/slack.rs`). It gives up half of its log at most.

| option (reasoned) | why not |
|---|---|
| Cut logs without the silent member | It may own pages with changes of those logs. They would have to be logged again, and invariant 5 proved anew. |
| Evict it after 0.6 s once a log is nearly full | The stall stays, and a hiccup costs a seat. |
| No limit of a half | A log that fills within 4 s would be checkpointed without a pause, and fill all the same. |

**Numbers.** Five instances with logs of 2 MiB, in the simulator: other homes' tenants waited in 5 seeds of 6, and now in none of 22.

**What it broke at first.** Beside a very slow disk the log no longer got three quarters full, so that disk stayed online and used the room up. That limit is now a part of the smaller capacity.

**Cost.** None while an eighth of the log lasts 4 s. Otherwise up to twice as many checkpoints. A log that fills within about 7 s has less than 4 s of room.

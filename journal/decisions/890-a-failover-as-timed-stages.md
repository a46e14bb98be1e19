# A failover as one timed sequence

**Problem.** Deciding and fencing an epoch had an owner, and what follows had none: a dozen crates each wake on the new view. The history gave only
detection, fencing and recovery, and recovery ends before the lost pages are rebuilt, which can take five times as long. Timing a kill took a patch with
extra log lines. Four rules reported "cut from disk", so nobody could tell which had fired.

**Decision.** `cluster/src/takeover.rs` names eleven stages, and each layer reports its own. Nothing waits on a report, draws a random number or starts a task.

| question | chosen | not chosen, and why |
|---|---|---|
| where the times are kept | each member's memory, for the last failover only | the epoch record or heartbeats: both are positional and bounded, so each new stage would need a level |
| how `status` gets them | a question of its own, asked by that command alone, at level 6 | a part of the report: every poll would carry it, and every seed that looks at the status would get a new history |
| the origin of time | each member's first stage | the last heartbeat: up to 100 ms before a kill. The time of day: it may be off by more than a stage takes |
| the rule | kept by the member that proposed the eviction | a new `Reason`: 0.5.0 must read the record |
| the first commit | one relaxed load of a flag that the fence sets | comparing epochs: two loads. Arming it when the pages open: an heir may commit sooner |

The stages are no chain, so `Stage::prerequisites` gives the order that always holds. In the simulator the masters serve 25 to 550 ms *before* the pages are open,
although the first sketch put them after. `OutcomesKnown` and `MastersServe` come piece by piece, and only where the evicted member left such work; the last piece counts.

**The rules** are the table `verdict::rules::RULES`, which also gives each its timeout. There were nine steps, but the first held four rules, so the table has twelve.
Each of those four looks at one member alone, so the same members go for the same reasons. Only the order of their events can differ, in an epoch that evicts by
several of the four at once. The table test gives each rule its fault, and sees that no rule fires a millisecond sooner.

**Left out.** The stages of a drain; more failovers than the last; metrics.

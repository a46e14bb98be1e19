# One policy for flushes, merges and the throttle

**Problem.** In 0.5.0 no one place decided when to flush. Five loops shared one mutex, a sixth paced the merges, and each read the live database,
so only a running cluster could test them. Three detectors all logged "oversized", and no other cause was logged. The loop that started flushes
waited up to 1 s for the hub's advice. The next work on sustained rates has to change these rules, and needs to see what they do first.

**Decision.** `compaction/src/policy/` has no I/O and no clock. `Policy::plan` takes a `Load` at each tick and returns a `Plan`.
`control` owns the policy and never waits, `sample` answers the plan's requests for measurements, and `report` talks to the hub.
No rule and no constant was changed.

## Options

| option | verdict |
|---|---|
| One function of a complete `Load`, with every tree's leaves in it | No. Counting leaves may read pages, and a stuck count would stop all flushes. So a plan asks for a sample, and a later load has it. |
| Take the samples one after another | No. A count that waits for a page would hold up the expired rows on full disks. One task takes them side by side, at most one of each kind. |
| Put other members' reports into the next `Load` | No. The hub answers a report with whether flushes are now behind, and large commits would hear of that a tick later. The controller hears reports between ticks. |
| One average of growth for all three uses | Not without changing behaviour. They measure different things: this home's small commits over 1 s, all members' writes over 2 s, and each tree's runs over 20 s. They now share one type, `Average`. |
| Choose the merges in the policy too | Not done. `Stack::plan` is pure already and has its own model, and the choice needs the runs themselves. The policy sets their rates. |
| Put the causes into `Statistics` | No. That is sent between processes, and 0.5.0 could not read it. They are only in the metrics and the log. |

The estimate was that the rules would shrink from 810 lines to 550. That was wrong: the types of the load, the plan and the samples cost more lines than the loops did.

## What differs all the same

- A slow or dead hub no longer slows the ticks of other homes. Their reports are sent together once it answers.
- A sample is judged at the tick after it was taken. The flush could not begin earlier before, either.
- While no pair of disks is whole, a new merge may go at the least pace for one tick.
- The probes for a crowded cache and for scattered writes fire when the flush starts, not when the tree is found.

## What the model shows

`policy/model.rs` runs the real policy for an hour, in about 0.1 s. The cache is 1 GiB, of which accounts take 40%. The log, each flush and each merge share the disks equally.
Nothing in it gets slower when the cache overflows, and its merges are simpler than `Stack::plan`. So it shows where the rules fail, and does not predict rates.
These are on a history of 1 TB in each of two tables. Rates of disks, of one flush and of one merge are in MB/s.

| disks; flush; merge | offered | settled | greatest depth | most leaves, in caches | throttled | over the cache and not throttled |
|---|---|---|---|---|---|---|
| 1,400; 160; 75 | 20,000 | 20,000 | 11 | 0.65 | 0 | 0 |
| | 100,000 | 99,700 | 12 | 0.65 | 0 | 0 |
| | 200,000 | 178,500 | 12 | 0.66 | 0 | 0 |
| | 1,000,000 | 237,500 | 13 | 0.67 | 0 | 0 |
| 400; 160; 75 | 200,000 | 76,600 | 12 | 0.66 | 0 | 0 |
| 100; 160; 75 | 200,000 | 22,000 | 11 | 0.65 | 0 | 0 |
| 1,400; **15**; 75 | 100,000 | 93,500 | 12 | 0.84 | 57% | 0 |
| | 1,000,000 | 93,600 | 11 | 0.99 | 97% | 0 |
| 1,400; 160; **25** | 1,000,000 | 242,400 | 18 | 0.67 | 0 | 0 |
| 1,400; 160; **10** | 100,000 | 100,000 | 15 | 0.65 | 0 | 0 |
| | 200,000 | 198,600 | **24** | **17.9** | 7% | **66%** |
| | 400,000 | 365,100 | **24** | **197** | 23% | **73%** |
| 1,400; 160; **4** | 100,000 | 100,000 | **24** | **27** | 0 | **78%** |

- **Slow merges are not bounded.** At 24 layers flushes stop, and the throttle is open while no flush runs. This is
  `known_issue_the_throttle_holds_payments_to_the_pace_of_slow_merges`. It was not tuned: `TreeLoad` has the depth and the debt for the change that will.
- **Slow disks alone do no harm here,** because the log waits for the same disks. A device that served the log first would starve the merges instead.
- **At 200,000 on a history, 11% are not settled although the disks could carry 237,000.** The guess is that merges beyond nine layers run flat out, in waves, and take the log's share meanwhile.
- With slow flushes and no history, the leaves reached 1.5 caches at 400,000 and 2.1 at 1,000,000. The likely cause is that nothing is counted until some tree has runs.
  The model publishes a flush at its end, and a real one after its first 16 MiB, so it overstates this. No test has that case.

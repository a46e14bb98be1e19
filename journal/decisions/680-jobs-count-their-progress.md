# Each long job counts its own progress

**Problem.** Several hangs were seen, never traced, and written into the manual. Slow was told from stuck by lists of causes, and what was on no list passed for slow.

**Decision.** A request, checkpoint, recovery, flush or move has a `Job` (`cluster/src/jobs.rs`). It counts the work that it has finished, and names what it waits for.
The watchdog on the heartbeats' thread logs those that have finished nothing for 3 s, and `status` shows them. Three things act on that:

- Newcomers wait, and members that are equally slow stay, for as long as a recovery's count moves ([681](681-a-recovery-that-gets-on-is-left-alone.md)).
- A member resigns if its checkpoint or recovery has named no wait for 12 s, while its threads were idle. All others wait for it then, and it for nobody.
- Nothing else. A job that names a wait is only reported.

| option | why not |
|---|---|
| Resign whenever a checkpoint stands still, and no failure is in sight | That is as true of all who wait for the sick member. |
| Count the 12 s on a busy member too | A scan of the cache yields between its steps, and on an overloaded member names no wait for long. |
| Give up every request after 10 s without progress | A sort, a draft's flush and its commit report none. Honest large work would fail. They are logged. |
| A job for every request | A payment would write shared memory. A request gets one after half a second of standing still. |
| A field in the instance's report | Encodings are positional. The standstills follow it as a second message, from level 5 on. |

**Its first use** traced [the unanswered `INSERT`](../bugs/a-batch-stayed-queued-on-a-full-file-system.md) in one run. The guess had been a lifted deadline. The log showed a flush that
stood still for 42 s, and a request that was *not* reported after its first 3 s: something kept renewing it. The guess was right too, but for other statements.

**Limits.** A request names its wait only if it is among those that are timed, and otherwise says `other`. A deadlock inside a wait that is named is reported, and not ended.

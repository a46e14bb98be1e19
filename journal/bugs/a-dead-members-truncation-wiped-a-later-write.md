# A dead member's truncation wiped a later write

**Found** by an independent test of the promises about files, on 0.4.1.

**Symptom.** An instance was killed while its `fs truncate` waited at the control node behind other changes. After its recovery `fs ls` showed the old size, and a write was acknowledged.
The truncation followed 9 to 14 s later, and the write was gone.

**Cause.** The control node looked at the asker's membership when the request arrived, and never again. `create`, `extend`, `rm`, the orders of `conclave disks`, and the making and discarding of rings had the same fault.

**Fix.** Each record names its asker, and the log's writer drops it if that member's eviction has been decided (storage invariant 15). The control node now proves its own membership before it reads the catalog, not after.
That round to the vote disks also teaches it every eviction that anybody has seen. It then waits for a record of such a member that is already on its way to the disks.

**Every request that one member carries out for another:**

| request | why it cannot act late |
|---|---|
| changes of files, and goals for the disks | checked at the door of the log |
| adding a disk; making or discarding a ring | checked after the last wait for a lock. What is under way by then ends, and destroys nothing: a new disk has no data, and a ring that goes has no log |
| starting a log | was checked already |
| forwarded transactions and proposals | were checked already, under the commit's latches (routing invariant 5) |
| `setval` and draws | one queue at the master, so whoever asks later is answered after them |
| locks | given up when the master hears of the eviction |
| intents, misses, labels, marks of pages, retiring a log, mending | they record what has happened, or repeat what anybody may do |
| copying for a resync | the next resync waits for it (`errand`) |
| holds and pins of backups, pauses of a standby, snapshots | only in memory, and they end by themselves |

**Cost.** None in rounds: the proof has only moved.

**Test.** `askers::nothing_changes_for_a_member_once_another_has_seen_it_evicted`, for all four changes, waiting or in flight.

# 1080. A long snapshot has replicas of the others' before-images

**Problem.** Before-images are in the memory and the scratch files of whoever commits. So the death of any instance, even an idle one, gave every report 40001, and began every `check` of an indexed table and every large load again.
At 12 TB those take hours. [720](720-asking-a-dead-members-log.md) asks the dead log which keys were written, which cannot help a scan of the accounts after the hub's death.

| option | verdict |
|---|---|
| Ask the dead log for every report, as [721](721-attempts-on-refusals.md) tried | It mends only idle members, and only while their logs reach back to the cut. Kept as the fallback. |
| Make the images again from the dead member's redo | Redo has no old values, and hours of it are long gone. |
| Have the warm spare keep them | It has the pages before each change, but not the rows in runs, and only busy homes have one. It may die next. |
| Copy them to a peer before each answer | A round trip more for each payment. |
| Ship them to an heir, behind the commits | The heir may die too, and must then have passed them on. |
| **Ship them to the snapshot's opener, behind the commits, and log them meanwhile** | **Chosen.** The opener's death ends the report anyway, so no chain of heirs is needed. The log has the last 50 ms, which the shipments lack. |

**What makes it sound.**

1. A shipment leaves only when the log is durable up to it. Otherwise an old value could be that of a commit from before the cut, which vanishes with its member.
2. It names a position before which all images have been shipped. A commit hands its images in before it appends, and asks only afterwards whether it must log them.
3. A member that gives a subscriber's snapshot up, or cannot keep up, logs a gap with every commit until the subscriber has heard. Silence in the log would look like no change.
4. Readers order a row's images by timestamp, and a dead member's clock may be ahead of all others. So each member's leaps by four eras as it adopts a generation, and a replica counts only if it lies below its opener's leap.
   The test shows a wrong row without that.
5. A commit rests on a replica only where that is empty. So large work outlasts an instance that has not touched its rows, and no validation rests on 4.

**A wrong guess.** The first bound for 4 was the opener's clock at the last shipment, plus a leap. But each short snapshot begins an era, so a hundred of them a second would have spoiled every replica. The clock now remembers its leaps.

**Measured** on 8 shared cores, with three instances, 300,000 accounts and 15,000 payments a second, old and new in turn. A report summed two tables, the hub was killed 7 s later, and the report summed them again. The books were verified each time.

| | the second sums | after the kill, s | a payment costs the hub beside the report, µs |
|---|---|---|---|
| before | 40001, three times | 0.5, 0.5, 0.5 | 63, 61, 62 |
| after | the first, three times | 0.7, 0.9, 0.9 | 63, 67, 68 |

The least would be one more copy of each first image, and the old values of a payment's updates in its record. Each instance with a long report gets its own copy. Replicas of gigabytes were not tried.

**What stays 40001.** A snapshot's first second. A last commit whose images exceed an eighth of the longest record. A replica without room. Ingested runs, as before.

[Two tests had to change](../checks/changed-tests-0.6.0-replicas.md).

# The catalog attests checksums that only two groups were given

**Problem.** With one of three vote disks away, a block of checksums has two copies. If one of them drops it or rots, the other is alone and cannot be believed, and 2 MB of a plain file were lost with it.

**Options.**

| option | why not |
|---|---|
| Believe the lone copy | It may be the one that dropped a write, together with its copy of the data. That is a silent loss. |
| Believe it if a copy of the data in another group matches | That copy must have missed no write, which nobody knows once its resync has ended. It also fails where the pair is the lone disk and the absent one: a third of the extents on three disks. |
| Keep the lone checksums, and add an operator's flag | It brings the data back, but only by a guess, for faults that are within the budget. |
| Remember the versions in the control node's memory | A restart forgets them. |
| **Note the version in the catalog** | Chosen. It is exact, and covers every placement. |

The catalog lies on the same disks, but the control node has it in memory and writes it anew to a disk that returns.

A version that stayed in the catalog after a later write would vouch for an old copy. So every write tells the control node, which logs a record only if something changes.

**Limits.** The catalog keeps 16,384 versions with extents of 4 MiB, and then forgets the older half. So at least the last 16 GB that were written during absences are covered. Checksums that three groups were given, and that two of them
lose, stay an error: that is beyond the budget.

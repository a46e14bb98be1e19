# The collapse: a flush that queued behind its own cause

**Problem.** [0.4.0 fell](../checks/figures-of-0.4.0.md) from 150,000 payments a second to 1,000, and did not recover. [452](452-the-collapse-that-did-not-return.md) had failed to repeat that.

It repeats in 20 s at an eighth, flat out. This is 0.3.0, which flushes in the same way, once, with 3 instances and a `redo_target` of 128 MiB:

```sh
conclave up --cache 128MiB
conclave bench --accounts 1250000 --history 3000000 --connections 1500 --duration 100s
```

| second | 5 | 10 | 15 | 20 | 40 | 100 |
|---|---|---|---|---|---|---|
| thousands of payments a second | 109 | 79 | 50 | 24 | 11 | 10 |
| thousands of pages read | 2 | 4 | 4 | 7 | 7 | 10 |
| MB flushed a second | 4 | 0 | 5 | 0 | 0 | 0 |

**Nothing was flushed after second 15.** Every frame was taken, and misses waited for one in a single queue, which moved at 8,000 pages a second. A flush stood in it like any client, for 0.2 s with
each wave of 64 leaves, and again for each leaf that its waves had left out. So the trees grew faster than they were flushed, and missed ever more.
The pool of spare pages stands in the same queue, which would be the wait for `space`. No page moved between instances. By the code, a second wave that found its pages here made a wait for the disk count as `page_transfer`.

**The margin is thin.** In that cluster the accounts have 33% of the frames, the transfers 14% and the entries up to 25%. Pages may have 81%. A few seconds' delay of one flush is enough.
**What delayed a flush after 50 million payments is not known,** since that run kept no logs. Its depth had just reached 9, where merges doubled their pace, in the lanes that flushes use too.

**Wrong guess:** that the accounts lay in runs, and came back until they filled the cache. They lie in leaves. But the fault is there for larger tables: such rows could have half the cache *in bytes*, which is 72% in leaves.

| option | verdict |
|---|---|
| Slow all commits while flushes are behind | Not built. Most hit the cache, and are in nobody's way. |
| Longer waves for flushes | Not built. Splits, merges and spare pages would still wait. |
| **While a flush runs in a full cache, clients fetch 128 pages at a time, and leave it the last frames** | Chosen. Nobody gives way for over 2 s, or during a recovery. |
| **Count the leaves of the trees in use. Beyond 70% of the cache, the largest with runs gives up its own** | Chosen. It replaces the cut in the room for promoted rows, which came only after the misses. |

Each by itself, in `compaction/tests/crowding.rs`, with a cache of 1,024 pages:

- A thousand clients, and no run can be written for 7 s. Without precedence 0.64 pages are read for each payment 13 s later, and that is still rising. With it, reads cease after 6 s, and the rate never falls below 69%.
- Ever more accounts come back from runs. With the count, under one payment in a hundred reads a page. Without it that test fails. Its first version failed too: it left out trees that are written without being read.

With real processes, in turn on a saturated machine, with evictions of slow instances off. The books were not verified. The new program had that first version of the count.

```sh
conclave up --cache 48MiB
conclave bench --case even --accounts 1800000 --history 500000 --connections 1500 --duration 60s
```

| | 0.4.0 | with both |
|---|---|---|
| thousands a second, from second 6 to 12 | 9.3; 11.6; 9.6 | 9.0; 11.3; 11.5 |
| in the last 6 s | **3.5; 3.1; 3.6,** and falling | 7.9; 9.5; 12.1 |
| pages read a second then | 2,840; 2,842; 3,083 | 0; 1; 229 |
| MB flushed a second then | 0; 0; 0 | 0.8; 1.1; 2.7 |
| longest wait, s | 4.6; 5.9; 4.8 | 1.6; 1.4; 1.0 |

**Not run: ten minutes on 100 million, *banks*, and *even* at 40,000 on a quiet machine.**

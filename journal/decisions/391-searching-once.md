# Finding leaves together, and searching once

**Problem.** `scripts/instructions.py` gave a transfer of 0.2.0 159,000 instructions, of which 77,000 were in `transaction`, `tree` and `pages`. Six keys took 26 searches of
nodes, 38 comparisons with fences and 156 of keys, byte by byte. Each call also latched the catalog's leaf twice, on a cache line that every worker writes.

**Roofline.** The prototype does this part in about 9,000, without runs, snapshots, locks, redo of splits or a standby.

All counts are for one transfer on one thread. The later ones are of builds without LTO, which the first had. The changes of each row landed together, so only functions tell them apart.

| | both stages | commit | gets | puts | finding leaves |
|---|---|---|---|---|---|
| 0.2.0 | 76,800 | | | | |
| dense inner nodes, slots kept from the read, a flat write set, keys compared by words | 38,000 | 18,100 | 6,800 | 4,000 | |
| plain loops in the commit, and splits that do not try each cut | 33,900 | 14,700 | 6,700 | 3,500 | 3,600 |

| function | before | after |
|---|---|---|
| `Node::search`, with its comparisons | about 9,000 in 26 calls | 1,900 in 6 |
| the way through the inner nodes | about 600 for each level | about 100 |

**Dense inner nodes.** A second representation inside each cached node would double its memory, be copied at each split on every instance, and still need a guard, of which a thread has only eight cheap ones.
Since the way to a leaf is only a guess, the dense form is plain atomics that are changed in place. Only nodes that are searched 32 times get one, from an eighth of the inner nodes' memory.

**Not kept from the plan: the slot from the prefetch.** It would save a get about 60 instructions, and cost the prefetch as much. The slot that matters is the one from the get, which spares the commit its fences and search.

**The catalog's leaf.** Checking its version without a latch would be cheapest, but holds, snapshots and the stream all argue from "it has all its latches until its record is appended".
A *biased* latch keeps that true, and writes only the thread's own cache line. It removes four contended atomic operations a call, and the lock table's weak reference two more. That gain was not timed.

**Standbys** take each step to a copy for 16 changes together. Their absorbing was about 8% of a profile before and after, but the two were of different loads on a saturated machine. So no gain is shown.

**Wrong guess.** I passed the commit's wants as chained iterators, to avoid building a list. They were not inlined, and cost 3,300.

**Left.** It is still more than three times the prototype, and flat. A row is encoded as redo and decoded again to be applied (about 1,900). A lone instance asks whether each leaf is here before it looks for it (1,300 to 2,100).

# Cheap prefix ends, and runs that stay shallow

**Problem.** On a history, `Levels::empty_tail` took 40 µs of a transfer's 188, at four to eight layers. For each account and layer it searched runs, segments and restarts by whole keys, with a
miss of the processor's caches at most steps, and decoded up to 32 entries twice.

| option | verdict |
|---|---|
| A hash table from a prefix to its last key | Not built. All eight instances would insert each flushed account, while only one looks it up. It also fails where memory is short. |
| Encoding the ends afresh as they are loaded | Not built, for the same reason: every instance loads every merge's output. |
| Dense indexes of 8-byte heads, one pass over the entries, and all layers in step | Chosen. It takes a sixteenth more memory. |

Measured by `perf` on a saturated machine, once each, with 3 instances, a million accounts and 5 million past transfers:

| | layers | `empty_tail`, µs a transfer |
|---|---|---|
| dense indexes, at 15,000 a second | about 3 | 9.6 |
| and a sample of every 16th head, with a prefetch before each of three waits, at 45,000 | up to 16 | about 7 |

The rates differ, so the caches were warmer in the second. A point look-up now asks the ends only until one layer has needed its filter, which is all that the count of demand needs.

**Depth.** The cost is now in proportion to the layers, and the second run showed that they pile up. Two causes, both found by reading:
- A merge was paced to pay its debt in 20 s, whatever arrived. It now also goes eight times as fast as its tree has lately grown. By arithmetic that changes nothing at 40,000 a second, and is about flat out at 200,000.
- The merge of flushed runs needs every run of its level. Two merges out of that level, overlapping in time, kept it waiting for as long as the level was full. No further one now begins while it is the most pressing.

**Left.** All merges of a tree are on one member, two at a time. At 200,000 a second on 100 million, `entries` needs about 130 MB/s of merging, and one thread did 75. So there is little slack.

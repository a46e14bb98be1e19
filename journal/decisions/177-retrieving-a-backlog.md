# A backlog is taken back from the runs, ahead of its consumers

**Problem.** A queue that had once grown was flushed like a ledger. Each dequeue then left a tombstone at the head, and the next one
passed all of them, and read the rows beneath them. With 300,000 jobs and 32 MiB caches it fell to 56 a second, against 1,070 for bd4fd95.

**Options.**

| | why not |
|---|---|
| Flush and compact the range | A file and two edits of the manifest for every few hundred dequeues, and still slower than a B-tree in between. |
| Narrow a run's visible keys in the manifest | As frequent. Digests, `admits` and the checks would all have to know of it. |
| Take the whole tree back | Impossible for a ledger that is purged at one end. |
| **Take back a range, before it is deleted** | Chosen. The head is then a B-tree, and each row is written once more. |

None but the last was built.

**Design.** Two parts.

*A delete leaves no tombstone* if its leaf has `copied = trimmed`, and the runs' key ranges or filters exclude the key. No flush of the leaf
is then under way, and every generation that a reader may use agrees on its keys. That alone mends a queue whose backlog has gone.

*A retrieval* is a flush in reverse: mark the leaves with the next generation, write the runs' rows into them, publish that generation with
the range cut out of all runs, and trim the tombstones. It starts where scans have passed 20,000 tombstones, with an eighth of a slice. After that it
keeps a slice ahead of the deletes. What remains of a run is cut into pieces of doubling size, so the next retrieval rewrites little.

**The rows are written by ordinary transactions.** The first design put them into the leaves under the latch alone, and was wrong twice. A snapshot that
had copied a leaf before that, and read the runs afterwards, would find the row in neither. And a large change that commits as a run could be hidden by
a stale row. As transactions they leave before-images, and honour holds.

**Patches came in the same hour** (journal 162), and a review of the two together found two ways to bring a deleted row back. A commit that lists a patch
must keep its tombstones, as the manifest does not show those runs yet. And a patch marks no leaf, so a late trim may not remove just any tombstone: it
notes those that are there, makes sure that its generation is still the last, and removes only them. Neither has a test that fails without it.

**Wrong guesses.**
- Empty leaves were counted as clutter too. Merges wait 100 ms, so a quick queue always has a few, and retrievals never stopped: 26 KB for each job
  instead of 5. A scan now offers such leaves for merging instead.
- Deletes of retrieved rows at first counted towards "this tree is a queue". A ledger that is purged as fast as it grows would then never be flushed again.

**Consumers now go to the hub.** `ORDER BY id LIMIT 1 FOR UPDATE` has no key, and was in a subquery, so nothing was predicted and the head went from
instance to instance, with more than one conflict for each job. That was so in bd4fd95 too, and is most of the gain below.

**Measured** with `scripts/tables.py CASE OLD NEW`: three instances, 24 clients, phases of 3 to 6 s, on a machine that was busy with other work. Rates are
therefore rough, and the counts are not.

| | a second | µs each | writes each | conflicts each |
|---|---|---|---|---|
| backlog, only dequeued: bd4fd95 | 1,070 to 1,411 | 484 to 749 | 1.36 | 1.2 to 1.4 |
| runs, before | 56 to 116 | 7,300 to 18,200 | 3.0 | 2.7 to 3.3 |
| retrieval alone | 734 to 1,056 | 586 to 834 | 1.5 to 2.1 | 1.4 |
| and on the hub | 2,621, then 6,320 | 565, then 117 | 0.56, then 0.31 | 0.19, then 0.01 |
| backlog, enqueued and dequeued: bd4fd95 | 750 to 1,178 | 522 to 753 | 2.4 to 2.8 | 1.1 to 1.3 |
| now | 2,012 to 2,088 | 220 to 243 | 1.35 | 0.01 |
| short queue: bd4fd95 | 914 to 1,344 | 367 to 500 | 2.2 to 2.7 | 1.0 |
| now | 2,614 to 3,048 | 286 to 312 | 1.3 | 0.06 |

The first retrieval took 1.2 s there, and the consumers are slow until it ends. Overflow pieces are not retrieved.

# Finding a leaf without locking the way to it

**Problem.** A transfer needs five leaves, and the aim is 150,000 transfers a second on one instance.
If inner pages were read under shared locks, every split would recall its parent from seven
instances, and each of them would then stall on its next lookup below that parent.

**Choice.** A leaf states its tree and its range of keys, and that alone makes an answer right. Inner
pages are unlocked copies, *hints*. All of what follows was reasoned, not measured, unless it has a number.

- *Where hints live.* A set-associative table of atomically swapped copies (`arc-swap`), of fixed
  size. A sharded read-write lock was rejected: one machine runs 32 server processes on 32 cores, and
  a reader that is descheduled inside the lock would hold up the writer and then every other reader.
  A private in-memory tree from key to leaf was rejected because it needs its own eviction.
- *A bounded table can lose a hint between fetching a leaf and latching it.* A commit on ten thousand
  leaves might then never have all its hints at once. So a `Want` remembers the page where its leaf
  was seen, which also saves the second descent of an ordinary commit.
- *A stale hint is dearer than one wasted hop:* it takes the old left page away from its writer, then
  needs a second wave. So splits are announced to all instances, in batches of 20 ms. A batch for
  every millisecond would be 56,000 messages a second among eight instances, against 2,800.
- *Parents are posted in the background,* under locks on parent and child. Without the child's lock, a
  late second post could put a merged and freed page back into its parent. Whoever has to follow a
  link posts it too, which covers a splitter that died.
- *A root that splits gets one child,* and the other pieces are posted like any split. Writing them
  all into the root would limit the size of a commit.

**What failed.** A test of SQL's limits hung: a long value under a 900-byte key split one leaf 112 ways.
The hint had room for five such fences, and a hint that overflowed was dropped. So each fetch found
the leaf by its links, each latch then missed, and since nothing ever waited, the posting never ran.
The wrong guess was that every caller would keep the page number that a fetch returns. Now a full hint
stays, and a fetch whose result the hints cannot reproduce starts the posting at once and pauses for it.

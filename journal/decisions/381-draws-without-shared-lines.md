# Draws without shared cache lines

**Problem.** Three serial keys in a payment cost 32% of its rate. Each draw took one reader's lock on the digest of locks twice, and one on the map of
sequences, and each commit sorted its slots and took a mutex for each. All threads wrote to those few lines.

**Chosen.**

- The digest has a sharded lock. Grants and releases take all eight shards.
- Endings are atomics. A commit counts its own, and then checks its watches, so of two that watch one lock at least one sees the other. Both may, and run again.
  The simulator has one thread, so it cannot test that argument.
- The loss of a served domain moves one count that all watches include. A watch has no term, and is checked without a look-up.
- The masters that a member serves are in an `ArcSwap`.

One shared line is left for each draw: the sequence's own counter, which rule S1 needs.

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

**Timed** at ac437091 with thin LTO, three times in turn, on 32 cores whose host was busy with others (they waited 142 to 189 s in each minute, in sum):

| a second | runs |
|---|---|
| `scripts/locks.sh settle` | 112,866; 131,247; 117,974 |
| `scripts/locks.sh serial` | 134,721; 110,435; 122,890 |
| interactive *banks*, 128 connections | 719; 662; 738 |
| the same on PostgreSQL | 2,029; 1,780; 2,001 |

No cost of serial keys shows, but the runs scatter by as much as the 10% that is allowed, so that aim is not proved.
**Interactive transfers have 36% of PostgreSQL's rate, and miss two thirds.** Nothing was changed for them. The next thing to try is to release a row's lock when
its commit is applied, and not when it is durable.

# Global locks: one owner, one operation at a time, and a census for whatever is in doubt

**Problem.** Pages must move between caches a few hundred thousand times a second, and any member may
die or join at any point of a move, twice over, while others skip views. A failure may block only what
the dead member held or directed.

All of this was reasoned, then tested in the simulator. None of the rejected options was built.

| at a change of membership | why not |
|---|---|
| Throw the directory away and rebuild it from reports | Simplest, but it forgets which pages the dead member owned, so *every* miss waits for the logs. |
| Repair each operation in flight, case by case | Requester, supplier, sharer and director can each die in each state. |
| Discard all messages of older epochs, as the starting design says | A dirty page between two live members would be lost, so even a join would need the logs. |
| **Cancel all operations, let pages in flight arrive, then ask who has them** | Chosen. One path for deaths, joins and cold starts. |

The drain costs one broadcast, because the channel keeps order. A director asks only about pages that
were in transit or had a dead owner, and about shares that it has just taken over. It serves the rest
without waiting for anyone. A share's last director vouches for it, which is why a join reads no log.

**Three choices that removed states.**

- *The directory may overestimate holders.* A recall of a page that has gone is answered with
  "dropped". That covers an eviction crossing a recall, and notices lost to a skipped view. Taking the
  eviction itself as the answer looked cheaper, but the stale recall could then arrive after the page
  had come back by way of a third member.
- *A lost page gets an owner before it is rebuilt.* The first plan had a "rebuilding" state in the
  directory, and a join during recovery then had to hand the redo to the new director. Now the director's
  own instance simply holds the page, with its redo in place of its contents. Joins, recalls and second
  deaths need no case for it.
- *A sole reader is granted the exclusive lock.* So every disk read is made by an owner, who may repair
  a bad copy, and a read followed by a write costs one request.

**Measured** with `cargo run --release -p conclave-pages --example traffic`, on a 32-core machine that
was busy with other work (load 35 to 100), so latencies are upper bounds. Eight processes at 40,000
transactions a second, each on five random pages, moved 175,000 pages a second with a median of 3 ms
(c8c813c). One process committed 250,000 a second on its own pages (3088adf). A joiner took 50 ms from
its epoch to its first answer (843f736); the shares that move to it wait that long.

**Tests.** Six kinds of run (no faults; node faults; node and disk faults; deaths during recovery;
deaths in a storm of transfers; power cuts) passed 1,500 seeds each at 4129815, and 1,500 others at
64dd8f2. The protocol failed no seed. The one bug that the tests found was in `check`: to examine a page
whose mirrors differed it took the lock, and so could fill the cache from the older copy. It now waits
out a checkpoint instead of locking, and a repair reads all copies.

**A wrong guess about the tests.** A planted bug, a checkpoint that overlooks moving pages, was at first
caught only if a crash happened to follow. After an unrelated change it survived 400 seeds. A checker now
compares every cut with what has been stored, and caught it at seed 40.

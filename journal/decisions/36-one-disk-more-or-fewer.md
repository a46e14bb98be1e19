# One disk more or fewer, when disks come in pairs

**Problem.** Every extent has two copies on one *pair*, and the cluster service never gives up both disks of a pair.
A 25th disk has no partner, and removing one of 24 leaves its mirror without one.

**Options** (reasoned; only the last was built).

1. Only pairs may come and go. An operator with one dead disk and no spare could then never regain two copies.
2. Drop the pairs, and put copies on any two disks. The least data moves. But then nearly any two failed disks share
   something, where now 12 of the 276 combinations do.
3. *Chosen.* Keep every pair that can be kept, and pair the disks that are left with each other. An odd one shares
   both disks of some pair, as `format` already did for odd numbers. The next change dissolves that triangle.

The goal (who leaves, the final pairs, the rate) is a record in the catalog, and the control node derives each step from it
and the maps. So there is no plan to go stale, and the command only watches. Data that may not stay goes first. After
that, each move lowers the sum of used² / capacity, which is why it ends. The same moves are made on paper beforehand,
which gives the estimate, and the refusal when data would not fit.

A new pair becomes a mirror set only when both its disks are online. Otherwise a new disk that never answered would keep
its partner from ever being given up, and one more failure would stop the cluster.

**Measured** (at b2a9be8, on 24 sparse disks of 1 TiB holding 7.9 TiB in two files, one grown in 200 steps; all holes, so only
the planning and the records were real; a busy machine).

| | copies made | least and most on a disk afterwards | dry run | whole |
|---|---|---|---|---|
| add a 25th | 920 GiB | 631, 650 GiB | 28 ms | 19 s |
| replace one of 25 | **1.6 TiB** | 636, 654 GiB | 65 ms | 47 s |
| remove one of 25 | 1.6 TiB | 673, 679 GiB | 25 ms | 65 s |

The least possible is about 640 GiB each time. The rest is the price of pairs: data that leaves one pair for another
moves both its copies, and a triangle is made or dissolved.

**A wrong guess.** We expected a replacement to meet the old disk's mirror by itself, as the only two without a partner.
With an odd number there is a third, and the pairs were dealt anew. A replacement now takes the old disk's very place
in each pair, and a test holds it to little more than one disk's data.

# Headroom for deletes

**Problem.** A review of [the runs](150-runs-under-a-delta.md) on paper found that full disks could no longer be emptied by `DELETE`. A tombstone
needs a leaf, its flush needs a file, and the compaction that drops the row needs a copy of all that it rewrites. One flush of scattered
tombstones lies over the whole tree, so that copy could be as large as the table.

| option (reasoned; those in bold were built) | |
|---|---|
| A ballast file, shrunk when needed. | Whoever allocates next gets the space, and that is usually an insert. |
| Let every flush use the reserve. | A flush frees pages, inserts refill them, and the next flush takes more: inserts drain it through the delta. |
| **The allocator leaves headroom, by purpose.** | Growth leaves all of it, pages for tombstones three quarters, their flush half, a compaction nothing. So no step can starve a later one. A group without runs keeps none. |
| **Flush only the tombstones when full.** | A row that is left in its leaf is like one that changed after it was copied, so the rule of journal 150 needs nothing new. |
| Rewrite one old run without the rows that newer ones hide. | It needs room for one run only, but nothing records which have been done, and it is a second kind of merge. |
| **Cut the newer input into pieces that each lie over few old runs** (a84604b). | The pieces go down one at a time, by the ordinary policy. It applies whenever a merge would take more than a quarter of what is free. |

While the group is full, any tombstone is worth a merge, and one member compacts at a time. Otherwise deleted rows wait for the levels to fill, as before.

The simulation fills three disks with a table and its index, deletes all rows in scattered batches, and demands that nine tenths as many fit again.
The simulation of the whole stack pretends at random that room is short, so that merges are cut under every fault.

With real processes (d97a192, unoptimised, on a busy machine), three disks of 384 MiB were filled with rows of 1 KB in random order, and all was restarted.
Half the rows were then deleted, in ranges all over the table. Every delete succeeded at once, but **the space came back only after two minutes**: 132 MiB of debt had to be
paid first, in pieces. The runs went from 243 to 121 MiB, and new rows fitted again. Meanwhile up to 1,100 of 1,140 MiB were in use, since the
least piece takes an extent of 4 MiB. A still smaller group might get stuck that way, and then needs `TRUNCATE`, `DROP` or a disk.

**Left.** Which trees have tombstones in their leaves is known only in the hub's memory. After a change of hub they are flushed with that tree's next delete or
ordinary flush. A statement that both deletes and writes rows gets no headroom. The file of pages never shrinks.

```sh
cargo test -p conclave-instance --test simulation full_disks::
```

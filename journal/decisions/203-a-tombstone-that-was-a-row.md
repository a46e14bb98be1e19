# What the next 20,000 seeds found

Seeds 400000..420160 at da4ae87, of both `every_promise_is_kept` and `batches_have_a_serial_order`, which had never been swept. 18 runs failed.

**Wrong data, with no fault** (413334, 416438): an index had two entries more than its table had rows. Printing the keys that differed, and what leaf and runs held for them, showed a tombstone
in a leaf that no flush had ever copied. A scan does not look for tombstones in such a leaf, so it took that for an entry. A look-up did not, which is why the first version of the test passed.

It came from a fix. A commit that lists a patch must leave tombstones for the rows of that patch which it deletes ([177](177-retrieving-a-backlog.md)), and it left them for *every* delete in that tree. But only the patch's
range has been flushed. A small `DELETE` and a large `INSERT` in one transaction were enough, and a table's own rows could come back in the same way. Now it leaves one only in a leaf that has been copied (2765dc4).
The tests of large work missed it, probably as their tables have few leaves, which any patch covers. It was the comparison of indexes by `check`, under load, that saw it.

**53100 in 14 seeds,** all of the batches. Their patches are a few kilobytes, each takes an extent for every tree, and most belong to runs that are then abandoned. Sweeps deleted them one at a time, and
three clients made them faster. In a forced shape with room for fifty extents:

| | seeds that failed |
|---|---|
| A patch that was never offered for listing is freed when it is dropped, and a statement keeps only its latest load | 3 of 240 |
| A patch first leaves the slack of [201](201-space-that-nobody-is-waiting-for.md). If that is refused, the transaction runs again, and changes smaller than an extent go through the leaves | **0 of 800** |

Doing without patches altogether would have been simpler, but the next resort of a large change is to write its whole table anew. The cost: a load that can no longer be run again is refused up to 1 GiB sooner.

**A report that never ended** (408793). It sent its first rows, lost its snapshot, and ran again, for 40 s. Each time that its first answers were confirmed, it forgot its conflicts, and so never gave up. On a snapshot it now remembers them.

**A file that took 90 s to fill** (400144). Each of its steps waited for seconds at the control node, behind the runs of eight members. Changes that can wait now queue among themselves first, so that any other, the growth of
the pages' file included, is behind one of them at most.

The last two were diagnosed from their logs, and have no directed tests.

## The sweep after that: 3 failed

Seeds 500000..520304 at 877c312, of both tests. No answer was wrong. Each of the three was replayed on that commit with only its fix, and passed.

**A cluster that never started again** (516049, 517977). All devices failed for a while, just as an epoch was being fenced, and every member resigned. One vote disk had stored the record, but the flush of its
fence ([169](169-readable-but-not-durable.md)) had failed, so it still showed the epoch before. It refused ballots for the record that it had, and a cold start needs every vote disk that answers. Nobody who knew the record was
left to send it again. A refused ballot now finishes such a fence, and so learns the record. Showing the record without the flush would have let a newcomer trust what is not durable.

**A deadlock that nobody broke** (500826). Of two holders, the one with the greater token gives way, unless its holds are all on trees that have been replaced, "as nobody waits for those". But a draft
with an older catalog did. Such a waiter now gives way itself (7fc24b8). This one has no directed test.

## And the last: 3 failed again

Seeds 600000..620160 at 6081f5c, of both tests. **So no sweep of 20,000 has been clean,** and none followed this fix.

**Wrong data** (606908): a new index had 57 entries for 231 rows. A bulk load lists its runs, and then trims the tree's one leaf so that it defers to them. Between the two, a flush copied that leaf, found it empty and
left it. The trim was refused, as any is after a later copy, and the load ignored that: its 174 rows were never seen. A table's own rows could have gone the same way. The flush was apparently one of the test's rivals, which take any tree
with a manifest; the server's own choose trees that have grown. But any flush is meant to be harmless. The load now fails, with an error that invites a retry. The seed passed on that commit with only this fix.

**Open: 54000 for a small `UPDATE`** (607105), with a cache of 136 pages. An edit of a manifest was refused for the same reason a millisecond earlier, so something else had the cache. What it was is not known.

**Open: changing the disks took over 90 s** (617563). It never stopped, but made only three moves a second, beside ten changes of files.

```sh
cargo test -p conclave-compaction --test layered a_load_that_a_flush_meets
cargo test -p conclave-disk --test simulated refused_for_a_record
cargo test -p conclave-compaction --test layered far_from_its_patch
CONCLAVE_SEEDS=0..800 cargo test --profile sweep -p conclave-instance --test simulation patches_never_fill
```

# A large `DELETE` got 53100 on full disks

**How it showed.** A known issue since [journal 147](../decisions/147-emptying-full-disks.md), against P28.

**Cause.** Such a delete becomes a patch, which may use the headroom. But the rows of its range that are still in leaves must first be flushed from beneath
it, and that flush asked for space as ordinary growth does. One recent row was enough to have the delete refused.

**Fix.** The flush may use the headroom too. At first it had half, [which was too much](deletes-use-up-the-headroom.md).

**Test.** `full_disks::a_large_delete_of_rows_in_runs_works_on_full_disks`, which gets 53100 without the fix.

**Cost.** None.

**What the attempt did not mend.** The flush needs room for all the rows of those leaves, and has a quarter of the headroom. A large group keeps gigabytes, and a
sixty-fourth of itself. A small one keeps an eighth, or nothing if it has no runs, and most of its rows may lie in leaves. There the same delete still fails
(`known_issue_a_delete_beyond_the_cache_works_on_full_disks`). Letting it use all of the headroom would leave none for the compaction that frees the space.
The leaves that the flush empties cannot pay for it, as the file of pages never shrinks: that would take moving pages, which no layer can do.

**Two neighbours of K29 stay for the same reason,** and P28 allows both, as each is a write that needs new extents: a bulk load, which sorts through runs,
cannot use emptied pages, and a new instance needs a log of its own. The README lists them, and [all three were tried again](../decisions/attempts-on-full-disks.md).

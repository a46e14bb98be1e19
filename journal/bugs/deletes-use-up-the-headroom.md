# Deletes used up the headroom, and then gave no space back

**How it showed.** `full_disks::deletes_of_rows_in_runs_give_their_space_back` failed once other changes had shifted its seeds' settings. In seed 0 all rows were deleted,
but 4,037 fitted where 10,124 had, and flushes and compactions failed with "the disk group is full" for ever. Seed 1 also ran out of time.

**Causes.** [The fix for a large delete](large-delete-on-full-disks.md) let the flush beneath a patch go as far into the headroom as a run of tombstones. But it writes
rows that stay. They took that half for good, no tombstone could be flushed any more, and the compactions lacked room too. One large `DELETE` that was refused did the same.

And on tight disks a delete of fifty wide rows counted as large, by the bytes of its rows rather than of its tombstones. Each marked and copied all the leaves between its
first row and its last, was refused, and only then went through the leaves: 0.9 s of simulated time, where the disks are slow.

**Fix.** That flush has only the first quarter, as pages for tombstones do, so each step towards freeing space again goes further than the one before. When a delete's patch has
been refused for lack of slack, the next run judges it by the number of its rows (`Space::Scarce`). If the leaves cannot take it, the earlier ways follow.

**Tests.** The one above, unchanged, and `a_large_delete_that_is_refused_leaves_room_for_deletes_in_parts`.

**Cost.** A large delete on full disks has a quarter of the headroom for its rows in leaves, not half. One that fits nowhere is tried once more before it gets 53100.

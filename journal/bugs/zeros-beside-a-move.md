# Zeros overwrote the last good copy in a file that had moved

**How it showed.** A block turned to zeros while its mirror was away, some other part of the file was moved, and the mirror was then compared in full.
Its good copy was overwritten. The same happened in an extent that the file had gained while that disk was catching up.

**Cause.** A disk that missed the zeroing of an extent may hold an earlier database's blocks there, so a resync must overwrite them. A file knew only the
time of its latest move, and took every extent on every disk that had been away then for such a one.

**Fix.** A move leads only to a disk that is online, so it counts only for the extents that it moved, on that disk, and only if the disk has since shown an older stamp.
A growth does not count for a disk that was back before it began. Anywhere else the block is kept: in use if it is known to be current, and otherwise set aside.

**Limits.** A file lists its last 64 moves. A disk that goes back to before an earlier one is doubted for the whole file, as is, for its new extents, a disk that
leaves again before it has caught up. In both cases its copy had stopped being current, or never was, before its mirror was damaged.

**Tests** (storage, `rot`), each of which failed before: `nor_do_zeros_overwrite_the_last_good_copy_in_a_file_that_has_moved`,
`only_the_extents_that_a_move_brought_are_foreign_on_a_disk_that_has_gone_back`, `a_disk_keeps_its_last_good_copy_in_an_extent_that_it_got_while_it_caught_up`.
The first was the known issue. It now demands the block set aside, as it is without any move: after a crash of every member nothing shows that it is current.

**Cost.** The storage metadata has format 4. Up to about 1 KiB more in the catalog for each file of pages or redo, or plain file, that has moved.

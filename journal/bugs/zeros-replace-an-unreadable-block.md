# A resync wrote zeros over what may have been the last good copy

**How it showed.** An independent review read it in the code, and the simulator showed two ways.

1. A page was first written while its mirror was away, and then could not be read for a while. When its disk restarted, the resync gave it the mirror's zeros.
2. A disk was away while the file of pages grew, and took a page's write as it caught up. The mirror's copy turned to zeros or to a bad sector, and the resync overwrote the good one with zeros.

**Cause.** Zeros counted as better than a block that cannot be read. And in an extent whose zeroing a disk has missed, all that it held was taken for an earlier file's.

**Fix.** Only a sound block replaces a damaged one. Where the zeroing was missed and no other copy is sound, a page is kept as a *stray*, with its checksum spoilt in a way of its own.
That passes for damage everywhere, so an earlier database's page is still never served. It is used only if it leads to the page's mark.

**What is left.** A block of a log in such an extent is still overwritten, since nothing could tell it from an earlier database's. It has two more copies, or one with two failure groups.
An unreadable block there is overwritten too: should it heal, it might be an earlier file's, and be served.

**Tests** (pages, `last_copy`). `zeros_replace_no_copy_that_cannot_be_read` and `a_disk_that_missed_a_growth_keeps_the_last_good_copy_of_a_page_in_it` failed before.
`what_an_earlier_database_left_there_does_not_spoil_a_blank_page` guards the fix.

**Cost.** Damage in a place that was never written outlasts a resync, until the scrub mends it. The scrub also counts an earlier database's stray page as a repair.

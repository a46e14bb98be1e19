# With two failure groups, a page that had been written was taken for blank

**How it showed.** In 9 of 45 seeds of a new test. A page and its sheet of the witness were both first written while the other failure group was away, and both then lay on bad sectors.
Once the mirror was back the page was read as blank, and its repair overwrote the only copy.

**Cause.** Zeros beside a damaged copy were taken to show that a place was never written. On a disk that has missed the write they show nothing.

**Fix.** Where a disk may have missed a write, and no copy is sound, its resync replaces the zeros with a block that says so. A move does the same for a block that it cannot read.
A sheet in that state has lost its marks. Such a page is blank only if its mark says so, and is an error if that is lost too.

**Rejected.** To distrust all zeros beside damage would make errors of the unused pages, and so fail every backup, as soon as one of two disks is garbage.

**Tests** (pages). `one_bad_disk::nor_is_any_with_two_failure_groups` failed before. `a_page_that_was_never_written_needs_no_copy` and
`a_bad_sector_where_no_page_was_written_is_mended_after_a_full_resync` guard the fix.

**Cost.** With two failure groups, an unused page is an error if both it and its sheet are damaged on one disk while the other is compared in full. Nothing could tell it from one that was written.

# A restore believed one copy of its bookmark

**Found by** an independent check of a record of requests.

**How it showed.** After a dropped write, a restore that was run again wrote old pages over applied ones, and could never end.

**Cause.** It read any one copy.

**Fix.** It takes the furthest of those that are online.

**Test.** `a_restore_goes_on_from_the_furthest_copy_of_its_bookmark`.

That left the same failure when the mirror was away, or had been given the stale copy. The one fact that must not go back is now in the storage metadata: the file grows by a block before the first page changes.
With a stale bookmark a restore then only applies the archive from its start again. Test: `a_restore_writes_no_page_again_although_every_copy_of_its_bookmark_is_stale`.

**Cost.** None.

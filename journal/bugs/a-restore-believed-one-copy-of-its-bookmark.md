# A restore believed one copy of its bookmark

**Found by** an independent check of a record of requests.

**How it showed.** After a dropped write, a restore that was run again wrote old pages over applied ones, and could never end.

**Cause.** It read any one copy.

**Fix.** It takes the furthest of those that are online.

**Test.** `a_restore_goes_on_from_the_furthest_copy_of_its_bookmark`.

**Cost.** None.

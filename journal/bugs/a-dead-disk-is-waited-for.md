# The replacement of a dead disk waited for that disk

**How it showed.** With real processes, in most runs. A disk died, `status` showed it offline, and the operator replaced it at once. Its mirror had one bad sector,
so the moves waited for the dead disk, and all of that pair's data stayed at one copy.

**Cause.** [An earlier fix](leaving-disk-given-up.md) gives up only a disk that was offline at the order, and went by an epoch that did not say so yet.

**Fix.** The control node reads a block of the disk when it gets the order. A disk that does not serve that within a second is given up, should it go offline.

That rested on a clock, and [was replaced](a-slow-disk-is-given-up.md).

**Test.** `a_disk_that_died_just_before_it_was_to_leave_is_not_waited_for` (storage), which failed before.

**Cost.** Such an order takes up to a second longer.

# A stopped archive failed a load

**Found by** an independent test of the operator's tools.

**How it showed.** After `TRUNCATE`, the same load got 53100, and only then was the archive broken.

**Cause.** A kept run gave way only when its maker next swept, up to 10 s later.

**Fix.** The collector watches the room while it keeps any, and deletes them itself.

**Test.** `runs_that_are_kept_for_a_reader_give_way_as_soon_as_room_is_short`.

**Cost.** Twenty looks a second at the free space, while runs are kept.

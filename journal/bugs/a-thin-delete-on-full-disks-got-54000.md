# A thin `DELETE` on full disks got 54000

**Found by** an independent test of the operator's tools.

**How it showed.** A delete of every seventh row was "too large" on full disks, and worked with room.

**Cause.** Its patches found no room, and its last resort, the leaves, did not fit the cache. That run's error was reported. By reading, it also kept a published table's delete from going on without its change log.

**Fix.** That failure counts as a lack of room.

**Test.** `a_thin_delete_that_lacks_room_says_so`.

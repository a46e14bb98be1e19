# A queue before the disks cost disks and instances

**How it showed.** Reads kept a narrow network to the disks full. With no fault, two to five sound disks went offline, and healthy instances were evicted.

**Cause.** The evictions were those of [late answers](uneven-heartbeats-evict-a-healthy-instance.md). The disks went because a data client closed
its connection after 3 s of silence and could not make another in 3 s, and after 8 s of that one member's word took the disk offline.

**Fix.** A silent connection is replaced only once a new one has been made. If it is merely late, it answers first. One member's word counts only if
its probes of that disk's data lane have been quick all along; otherwise [all members try their lanes](hub-that-cannot-write-stops-everyone.md).

**Failed attempt.** Giving each connection twice the round trip of its own handshake. Those made in quiet times still broke, one after another.

**Tests.** `lanes::blocks_that_are_late_for_all_get_through_and_nobody_is_blamed`, in `storage`, failed before the fix.

**Cost.** None that was measured.

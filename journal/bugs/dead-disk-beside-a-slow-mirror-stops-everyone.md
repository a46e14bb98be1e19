# A slow disk was neither present nor absent

**How it showed.** One disk answered everybody in 1.2 s. When its mirror died, that was never taken offline, and payments stopped.

**Cause.** A disk was present if it answered within a second, and absent after two. In between, every verdict that needed to hear it out waited for ever.

**Fix.** A [late answer is an answer](late-heartbeats-keep-a-dead-instance.md), and one disk's lateness lengthens no other's allowance. A disk that alone takes
most members a second, on its data lane too, goes after 7 s unless it is a last copy, and is not taken back while that lasts. Since allowances differ, a
silent disk goes only if its mirror has answered since it fell silent.

**Tests.** `late::a_slow_disk_delays_no_verdict_on_its_mirror_or_on_another` failed before the fix.

**Cost.** The data of a disk that is that slow has one copy fewer.

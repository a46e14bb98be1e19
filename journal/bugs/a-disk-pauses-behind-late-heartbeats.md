# Behind late heartbeats, a disk that paused stalled payments for 5 to 7 s

**How it showed.** A known issue, against P31's 3 s.

**Cause.** Its heartbeats were allowed 10 s. Its data lane was on trial all along, but a lane is only lost after 5 s, since heartbeats normally decide first.

**Fix.** Where blocks pass late heartbeats on the way to two other disks, a data lane that has answered and then leaves a probe unanswered [for 2 s](a-hiccup-behind-late-heartbeats.md) is lost
(`has_stopped_behind_late_heartbeats`). The verdict is the old one: most members must find it so, and its mirrors must be answering.

**Test.** `lanes::payments_go_on_while_a_disk_is_silent_behind_late_heartbeats` failed before, for both disks that it pauses. It keeps the bound for 20 s, so the disk must also stay out.

**Cost.** While heartbeats are late, a disk that takes no blocks from most members for 2 s goes offline and must catch up. That took 5 s. If blocks are as late as heartbeats, nothing changes.

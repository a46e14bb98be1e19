# An instance that could move no blocks stayed, and the disks were blamed

**How it showed.** The hub's heartbeats reached the disks, and its blocks did not, or took 4 s. It stayed the hub and nobody was paid. An ordinary instance
in that state had up to three sound disks taken offline, again and again (`one-instance-takes-sound-disks-offline`).

**Cause.** Verdicts saw only the heartbeats' lane, and a disk that was silent to one member's blocks went on that member's word.

**Fix.** When a member's blocks have waited a second, every member probes the data lane of every disk, with a message longer than any packet, and reports
what it finds (`knowledge/trials.rs`). A disk that most members have lacked for 5 s goes. A member goes if it has lacked for 7 s a disk that another finds
quick, or if most disks have taken it a second for that long. A newcomer is admitted only once its probes get through as the members' do.

**Failed attempt.** Counting all the time that a probe had waited. When paused disks woke, heartbeats were answered a moment before probes, and a disk was
blamed. Only time in which heartbeats got through counts now. A first rule also evicted an instance that was late to five vote disks of six; a disk
that does not vote must now be slow too, if there is one.

**Tests.** `lanes::a_member_whose_blocks_are_cut_or_far_slower_than_the_others_goes_and_no_disk_does` and
`sick::a_node_whose_blocks_do_not_reach_a_disk_is_not_admitted` failed before the fix.

**Cost.** Joining takes one more connection to each disk. The protocol changed.

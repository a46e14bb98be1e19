# The end of a queue before a vote disk cost a healthy instance its seat

**How it showed.** In the simulator, an instance's heartbeats and blocks waited 2.2 s on their way to one vote disk, for 8 s. It stayed, as P18 demands, and was evicted just after the queue had gone.

**Cause.** Late heartbeats excuse late blocks. But heartbeats are sent ten times a second, and show at once that the queue is gone, while the trial of the data lane has one probe
under way, which is still in it. For that moment the blocks were slow with no excuse.

**Fix.** The excuse lasts until a probe that has waited beside the last late answer can have been followed by a quick one (`Lateness::may_linger`), and both rules for a single disk heed it.

**Tests.** `lanes::the_end_of_a_queue_before_a_vote_disk_costs_no_seat` failed in two of its four seeds before. `troubles_that_are_no_instances_own_cost_no_seat` mixes full machines,
late heartbeats and one bad disk; it and `queues_before_the_vote_disks…` passed 120 seeds each.

**Cost.** An instance whose blocks really miss a vote disk, just after its heartbeats to it were late, goes later by that lateness.

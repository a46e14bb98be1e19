# Late answers were taken for lost packets

**How it showed.** One instance's heartbeats to the vote disks were up to a second late, and it was evicted as "slow to answer the others". On an
overloaded machine, instances were also evicted as "slow for want of processors", with no fault.

**Cause.** Any answer of 0.1 to 1 s on an otherwise quick link counted as a lost packet, also from a disk, and three of those evict. So did an answer
that was late because the node itself had been held up. And a machine passed for having room if a quarter of a core was idle for a moment.

**Fix.** The disks' links count only if the links to peers lose packets too. Leaving them out altogether would not do: two nodes have one link, which
shows too few losses. An exchange during which the node missed a beat is no loss. A machine has room only if a whole core has been idle for 5 s.

**Tests.** `late::late_heartbeats_evict_nobody_cost_no_disk_and_refuse_no_work` failed before the fix. `slow::when_all_are_equally_slow_nothing_moves`
found the node's own stalls once the schedule had shifted. `a_full_machine_that_is_idle_for_a_moment_has_no_room` is for the last rule; the evictions
on the overloaded machine were not reproduced at will.

**Cost.** A starved instance stays if the others' machines are nearly full.

# With late heartbeats, the dead stayed members

**How it showed.** With all heartbeats to the vote disks 1.2 s late, a killed hub was never evicted, and nobody was paid.

**Cause.** A disk counted as heard only if it answered within a second. So no judge was ever steady, and no ballot had voters. Behind that, one
timeout covered both phases of a ballot, rivals began theirs 250 ms later, and no connection could be made in the 3 s that it was given.

**Fix.** Each link to a disk has an allowance, which follows how late answers have been, and only silence beyond it counts (`knowledge/lateness.rs`).
The time for a ballot, and the turns of its rivals, grow with it. An attempt to connect runs on beside the next one (`Redialer`). A member that its
peers hear is judged by its own word of the vote disks. A settled record is passed on to a member that is slow to read it, since all wait for that one.

**Tests.** `late::while_heartbeats_are_late_the_dead_and_the_paused_are_evicted_and_can_rejoin` holds the bound of docs/guarantees.md for six kinds of
lateness, on one node and on all. It and `late::while_heartbeats_are_late_a_node_that_is_cut_off_evicts_nobody_else` failed before the fix.
The simulator can now delay or cut one lane of a link.

**Cost.** While the answers of two disks are *L* late, a paused disk is given up later, by 4 *L* and at most by *L* + 5 s. The protocol changed, and a
stranger's handshake may last 12 s a stage, not 10.

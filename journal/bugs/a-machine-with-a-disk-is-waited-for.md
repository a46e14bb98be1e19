# A machine that died with an instance and a disk stopped recovery

**How it showed.** In a cluster of two failure groups, one machine lost power. Its instance's log was not sealed until its disk had returned and caught up, and if
it was the control node, no other took over. With more groups it took disks of two. `status` did not say what was waited for.

**Cause.** [An earlier fix](a-lone-log-drops-its-last-writes.md). The writer died before it could note its end, so only the copy that was left could say where the log ended,
and a device that has dropped its last write looks just like one that was never sent it.

**Fix.** The disk's *server* can tell those apart. Each write of a log or of the metadata now carries a *receipt*, which says how far the log reaches with it, and the server
keeps the highest in memory. A write is acknowledged only when every online copy has answered, so the server of any online copy has a receipt for it.

- A lone copy that has all that its server has a receipt for is complete, and is sealed or taken over at once. Otherwise the wait is as before.
- A server that restarts has forgotten. It comes online either by a resync, which hands it the receipts of the others, or in a cold start. So receipts count only for
  what was begun since the last cold start with restarted disks. A move hands them on too.
- Every wait for a disk is registered with the membership, and `status` says which disks, and what the operator can do. It also sees for itself that a restarted disk
  waits for its mirror, and that the last copy of a pair has come back blank or old.

**A relative that lost a commit.** A third copy that had been away returned first, caught up from the lone copy that had dropped the write, and passed for the second copy.
The receipts were then also asked if any disk had come online since another left, which was [not enough](a-copy-of-the-lone-copy-ended-the-wait.md).

**Rejected.** A durable note beside each write costs a second write, and cannot tell a write that was dropped from one that never arrived. To make a receipt without its block an
error even when all copies are online would stop a sound cluster, since a server can take a dying writer's last write and refuse the one before.

**What is left.** For that same reason a sound lone copy can, rarely, still be waited on. A wait that remains ends when the disk has caught up, not as soon as it answers.

**Tests.** In redo, `lone_copies`: `a_writer_that_dies_with_the_mirrors_of_its_log_is_recovered_without_them`, which was a known issue, and the four after it. In storage,
`a_takeover_does_not_wait_for_a_copy_that_died_with_the_control_node` and `the_receipts_of_a_log_move_with_it`. In instance, `disk_waits`. Each rule was broken by hand, and its test failed.

**Cost.** About ten bytes and one lock for each write of a log, and no I/O; not measured. One more round to the disks at the end of a resync, or of a move of a log. The protocol is 35.

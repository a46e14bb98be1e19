# A copy of the lone copy ended the wait, and a commit was lost

**How it showed.** A disk dropped the last write of a log, and the writer died just as the other copies left. Recovery waited, and then went on without the commit, in silence, if:

1. a stale third copy caught up from the lone one, whose server had restarted;
2. the mirror returned after such a third copy, and left again before it was read;
3. the mirror returned blank or old. The storage metadata lost a file in this way too.

It did not wait at all if the ring had been full, and the disk had dropped the cut that followed and all since. Only the third case takes two bad disks.

**Cause.** Sealing counted the copies that are online *now*. A copy that has caught up from the lone one knows no more than that, and nothing remembered that there had been a lone one.
And the end of a ring that is full by its cut mark was not looked at, although the mark may be as old as the log.

**Fix.** The epoch record keeps the last epoch since which a log may have had a single copy, and each disk that leaves keeps that epoch as it then stood. If a log's writer has
made no note since, its end is in doubt, wherever that lies:

- If a server has a receipt for more than the copies hold, sealing waits while any copy is away. If a blank or old disk has come online since, and the last block taken is on no copy, that is an error.
- If the servers may have forgotten their receipts, sealing waits for the disks that left from that epoch on, and not for those that left before it.
- A takeover of the metadata that has no two online copies must reach the last receipt. Only writes of one block carry one now, since a longer one may be torn with no disk at fault.

**Rejected.** To wait, without receipts, whenever a disk has come online since another left: after a power cut that is true of all, so one disk that had been dead for a week would stop the start.
To make every hole before a receipt an error: a sound server can take a dying writer's last write and refuse the one before, and beside a blank mirror that stopped 1 sound cluster in 600.

**What is left.** Three cases with two bad disks, of which [two were mended later](a-dropped-commit-beside-a-bad-mirror.md). [One stays](../decisions/what-can-still-be-lost.md).

**Tests.** In redo's `lone_copies`: `nor_does_it_if_the_server_of_the_lone_one_has_forgotten_its_receipts`, `nor_does_a_mirror_that_leaves_again…`, `if_the_mirror_returns_blank…` and
`a_full_ring_that_has_dropped_its_cut…`. In storage's `metadata`: `if_the_other_returns_blank…`. Each lost its commit or file before the fix.

An attack on this fix found [three more ways](a-restart-ended-the-error-for-a-dropped-write.md).

**Cost.** An epoch in the record, and one for each disk that is away. The record has format 7, and disks of format 6 are refused. Without receipts, a wait can last until the last of two disks is back, where either used to end it.

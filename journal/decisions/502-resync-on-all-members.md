# Resync on all members

**Problem.** Every byte of a resync went through the control node, at 128 MiB/s for all disks together. A host with 6 of 24 disks and 12 TB of data holds 6 TB, so it took 12 hours.

**The roofline.** Two hours are 133 MiB/s for each disk. Each byte is read from the source and from the target, which may hold the last sound copy, and then written. For six disks that is 1.6 GB/s inwards,
or three links of 600 MB/s. So no rate would have done for one member.

| option (reasoned) | why not |
|---|---|
| Disk servers copy to each other | They know no block formats, and would need fences of their own. |
| Each member runs whole resyncs | The catalog's locks, the wills and the last epoch are the control node's. |
| **The control node keeps the watch, and deals out the copying** | Chosen. A busy home declines, and members at the disk's own site are asked first. |

An errand can outlive its control node, and put an old block over a newer one after the next resync has passed. So that begins only once every member has ended its errand. The planted bug `ResyncOvertakesErrands` shows it.

**A disk that was lost together with a member** was compared in full, since the member had made no will. That is every lost machine and every lost site. The mirrors already remember in which epoch each part was written,
so it seemed enough to compare it wherever they were written since the last epoch in which it was online. [That was wrong](../bugs/a-write-straddles-an-epoch.md), and it is compared in full again.

The simulator shows three disks each keeping its rate. No rate was measured on real devices.

**Not built.** A resync has no bookmark: after an interruption it reads again what it had copied. Moves, the scrub and `check` still run on one member. Only the scrub's rate grows with the disks.

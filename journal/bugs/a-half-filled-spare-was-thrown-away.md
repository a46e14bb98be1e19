# A half-filled warm spare was thrown away

**Found by** an independent test of 0.6.0 on separate machines.

**How it showed.** After the hub's power cut, a survivor's client waited up to 10.6 s, although commits resumed within two. It happened whenever the cut came within a minute of the last one, or of the start of traffic.

**Cause.** A spare took 24 to 65 s to become ready, and the second was named only then. One that had 62% of its pages was not used. The heir then fetched each page by a miss.
Even a ready one could not stand in beside an earlier hub's log of over 384 MiB, which it had never read.

**Fix.** The rule is that a spare's worth lies in the logs that it has absorbed, and not in its last page. It reads all the logs that a recovery would need, then their pages from the disks, and stands in from when it has most of the logs.
See [1400](../decisions/1400-spares-are-filled-from-the-disks.md).

**Tests.** In `pages`, `bulk_moves::a_half_filled_warm_spare_stands_in_with_what_it_has`, `warm_spares_are_filled_from_the_disks_and_cost_their_primary_nothing` and `a_new_warm_spare_stands_for_the_dead_logs_as_well`.
The first two also run with the old behaviour planted, and must then fail.

**Cost.** Each new spare reads the dead logs too, and for some seconds fills its own link. Entries that wait for their pages may take three quarters of its free cache, where they had 96 MiB.

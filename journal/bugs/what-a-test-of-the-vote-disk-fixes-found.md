# What a test of the fix for vote disks found

**Who found them.** An independent test of that fix, on real processes. With only new instances, 264 random steps and 31 losses of a site lost nothing.

| how it showed | cause | state |
|---|---|---|
| While the control node ran 0.6.0, the new `status` said "All is well" 2 s after each swap. Three swaps and a kill left 22 of 350 updates. | An old control node reports no refill, and `learn_from` takes that for proof. | [Mended later](an-old-control-node-vouched-for-blank-votes.md), with the two leads below. |
| A swapped vote disk never came online, with 1.1 MB/s of updates on links of 4 MB/s. 0.6.0 has this too. | By reading, its catching up fills its link, and it is compared with mirrors that do not carry that. | Open. Slow the refill before putting the disk out. |
| A cluster with an unused instance that 0.6.0 had tried to start needs a flag after the upgrade. | Nothing proves that such a log never had a commit. | The changelog names the flag. |
| The history says that the vote disks caught up just after one has gone offline. A device that is too small is also called full. | | Open. Neither makes a disk count. |

**Leads.** Below level 7 a `disks` command can say "Done" early if the control node does not answer one poll. With no view, `tolerance` counts every vote.

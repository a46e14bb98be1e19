# A site that had lost data took the other site's disks offline

**Who found it.** An independent test of cuts between sites, on 0.6.0.

**How it showed.** One disk of site 1 was down, and the link between the sites' disks failed while the instances still heard each other. Site 2 had all the data and three of five votes, yet nobody served until the link was mended.
If site 1 was then lost, as `status` had allowed, the database never opened again.

**Cause.** A judge at site 1 decided an epoch that took site 2's disks offline. It had lost the last copy of another pair, so it could never fence that epoch. But a decided epoch is not undone, and from then on neither site had all the data.
Disks were spared for the other side only if the mesh was split too. Such a judge could also evict the members that had all the data, as cut from a disk.

**The rule.** A judge that cannot work, whichever disks go, takes nothing from the others.

**Fix.** `judge` is the one place where a verdict is made. A member that has lost a disk which cannot be spared now takes no disk offline, and proposes nothing that evicts a member which could work alone. That member decides instead.

**Test.** `sites::a_cut_between_the_sites_disks_keeps_the_site_that_has_all_the_data`, with two to five instances, and with the loss of site 1 afterwards.

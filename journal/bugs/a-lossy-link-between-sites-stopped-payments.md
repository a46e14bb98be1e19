# A lossy link between sites stopped payments

**Found by** an independent record of requests on three sites.

**How it showed.** The link between the two sites with data lost a quarter of its packets. Payments fell from 850 in 5 s to under 5, for as long as that lasted.

**Cause.** One site's instances were evicted, but its disks stayed, and every commit, mark and fence waited for them. Each rule for a slow disk wanted it to be alone, or steadily behind.

**Fix.** Each member counts the heartbeats to a disk that are suddenly late. A disk goes offline if a third of them are, or they take a quarter of the time; if the probes of its data path meet that too; if every member finds it so; and if none finds its mirror so.
It stays out while the losses last. Where most disks of a site are so, the link to that site's instances counts as cut, and none of them is admitted.

**What failed.** Heartbeats alone took a jittery queue for losses, and put sound disks out in four tests of late heartbeats. A rule for disks alone did nothing with one instance at each site, and let the other site's instance join and take its disks back.

**Cost.** It takes several seconds to act. It does nothing if most vote disks, apart from the lossy ones, are over 0.1 s away.

**Tests.** `a_site_is_given_up_if_its_link_loses_a_quarter_of_the_packets` (instance) was a known issue. `a_disk_that_loses_many_packets_goes_and_stays_out_unless_its_mirror_does_too` (cluster) is new.
On real processes the longest gap was 3.2 s, and 3.7 and 3.2 s with the rule for disks alone. The rate came back to about half.

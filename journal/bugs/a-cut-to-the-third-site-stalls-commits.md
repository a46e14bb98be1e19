# A cut between one site and the third stalls commits (open)

**Found by** an independent record of clients, on 0.4.1. Only the link from one site with data to the site with a mere vote failed. Commits waited 3.3 s, and that site's instances were evicted.

**Cause,** by reading. A disk goes offline only if most members have lost it (`is_lost_to_most`), and half are not most. So the members that are cut from it go instead.

A stamp, and so a change of files or the end of a checkpoint, waits for every disk of the group. If its member is at that site, that lasts until the eviction.

**Tried:** putting a disk without data offline once half the members have lost it. One of the test's two seeds passed. The other still waited for over 1 s, since the disk goes only after 2.
And it made a worse bug. A site that loses its links one after the other then takes two of the four remaining votes along, and the cluster stops until it returns:
`sites::a_site_may_lose_the_third_first_and_then_the_other` failed in 3 seeds of 4. It was undone, and that test is kept.

A mend would have to keep the disk online and the members in, and so send their stamps and marks by way of another member.

**Test.** `known_issue_a_cut_between_one_site_and_the_third_stalls_nobody`.

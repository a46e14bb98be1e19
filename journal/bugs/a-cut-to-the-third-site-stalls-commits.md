# A cut between one site and the third stalls commits (open)

**Found by** an independent record of clients, on 0.4.1. Only the link from one site with data to the site with a mere vote failed. Commits waited 3.3 s, and that site's instances were evicted.

**Cause,** by reading. A disk goes offline only if most members have lost it (`is_lost_to_most`), and half are not most. So the members that are cut from it go instead.

**Not yet tried:** putting a disk without data offline once a whole site has lost it. The other site must then not bring it back.

**Test.** `known_issue_a_cut_between_one_site_and_the_third_stalls_nobody`.

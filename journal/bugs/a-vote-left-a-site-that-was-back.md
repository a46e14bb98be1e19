# A vote left a site that was back

**Found by** an independent test of sites. Site 1 returned from a cut, and `status` said that site 2 could be lost. With no fault, a vote then moved to site 2, whose shutdown stopped the cluster.

**Cause.** The move was decided while site 1 was away, waited for the logs to be checked, and was then made without another look.

**Mended.** If the disk that is to lose its vote has come back meanwhile, or another of its site, the move is worked out anew. It costs nothing.

**Test.** `no_vote_leaves_a_site_that_is_back`.

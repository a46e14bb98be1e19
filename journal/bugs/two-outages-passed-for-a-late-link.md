# Two outages passed for a late link

**Found by** `sites::each_of_many_cuts_between_the_sites_costs_as_little_as_the_first`, when other changes moved its timing. One cut of eight cost 8 s, not 2, and a healthy instance its seat.

**Cause.** The answer that ends an outage counts as lateness unless its disk is known to be offline. The link was repaired 12 and 32 ms before one member heard of that epoch.
After two such answers it allowed the disk seconds of silence, so at the next cut that was not lost to most members. The other one was then evicted as cut from it.

**Fix.** A disk's late answers are forgotten when it goes offline.

**Test.** That one.

**Cost.** A link that is truly late must show so again.

# Each outage lengthened the next

**Found by** an independent record of clients, on 0.4.1. When the link between two sites failed again and again, the stalls grew from 2 s to 14 s, against a bound of 10.

**Cause.** The heartbeat that was under way during a cut is answered when that heals, and so looked like one that is seconds late. Two of those earned the link an allowance, and each later cut,
being waited for longer, earned a greater one.

**Fix.** The first late answer of a disk that has been put offline meanwhile is no sample. A link that really is late gives a second.

**Cost.** None measured: such a link is known to be late one round trip later.

**Test.** `sites::each_of_many_cuts_between_the_sites_costs_as_little_as_the_first`, whose stalls were 2, 2, 9, 9 and then 16 s.

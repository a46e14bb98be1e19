# A pipeline queued again for each page that it waited for

**Found by** [the runs on sixteen machines](../checks/sixteen-against-four.md). In every one a few payments waited 31 to 49 s.

**How it showed.** Sixteen instances of 0.6.0 on one starved machine, in pipelines of 12, gave 25.8 s, rising through the run. Inside the cluster, p99 of a request stayed under 3 s.
So the long waits were sums, or very rare. Requests waited mostly in homes' queues, and for pages.

**One cause,** by reading and in the simulator. A chain ended 50 ms after its first call, so one slow page ended it. The rest went back to its origin, and then to the end of the home's queue, which a starved home keeps for up to 4 s.
The last of twelve calls could so queue twelve times, which is 48 s. Each refusal at 4 s also made the bench resend the other eleven: it counted 197 refused and 2,167 resent.
The queues were that long because [the hub did not see them](../decisions/1421-spreading-must-pay-and-come-to-rest.md). The runs on separate machines kept no record of their chains, so for them this is inferred; their counts fit.

**Fix.** A chain may go on for as long as its first call took to come through, if that is over 50 ms. Homes that lag give work away.

**Not all is mended.** On sixteen machines the longest waits were then 2.6, 17 and 25 s: [single payments still starve for pages](../checks/many-tenants.md#what-stands-in-the-way). This fix's own gain was not shown on real processes.

**Cost.** Behind a long queue, a chain's first answers can be held back for as long again. A wait for a lock still ends a chain after 20 ms.

**Test.** `tenants::a_pipeline_does_not_queue_again_for_each_leaf_that_it_waits_for`, with a planted bug that restores the old rule.

# Open: a role's hold on the feed, and a repair beside an open load

**Found by** reviews of 0.6.0.

**A repair waits for an open load.** No manifest lists the load's files yet, so nothing can vouch for their last copies. `status` advised giving the disk up, and now first says that an open load passes by itself.
The wait remains: `known_issue_a_repair_does_not_wait_for_an_open_load`. The fix in sight asks the loading member for the checksums of its finished runs.

**A writer of a published table can stop every slot,** for a minute and then for ten. [840](../decisions/840-large-work-in-the-feeds-order.md) shows that the feed's delay, the payments or the summary must give way.
A rest between one role's holds would only halve the harm, and would fail summaries that run back to back. Nothing was built: `known_issue_an_open_summary_stops_no_slot`.

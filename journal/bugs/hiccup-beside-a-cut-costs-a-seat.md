# A hiccup at the moment of another's timeout cost a healthy instance its seat

**How it showed.** The link between two instances was cut, and a third paused for 1.6 s just as that timed out. It was evicted too.

**Cause.** Once one link has timed out, all that have been silent for a second count as cut, so that links which were cut together are judged together.

**Fix.** A node that has fallen silent to the judge and on the vote disks alike, and later than that link, is left out of the split (`Court::has_a_hiccup`).
It is soon either back, or has timed out itself.

**Test.** `sick::a_hiccup_at_the_moment_that_a_link_times_out_costs_no_seat` failed on all its seeds before the fix.

**Left.** When all links lose packets, one can still be silent for as long as a cut by [chance](../decisions/202-rare-seeds.md). Nothing can tell the two apart.

**Cost.** Two failures a second apart can take two epochs.

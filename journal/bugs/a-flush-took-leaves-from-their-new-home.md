# A flush took leaves back from their new home

**Found by** [runs on separate machines](../decisions/570-homes-on-a-real-network.md), and by reading.

**How it showed.** Once flushes had begun, the rate of several homes halved, and the hub kept gathering their tables.

**Cause.** A flush went on at a tree's old home until two slices were trimmed. It took each leaf from the new home, which the hub took for a fight. One that was still waiting for another's trim flushed the whole tree from there.

**Fix.** A flush looks at the map five times a second. It ends if its keys have gone, and begins again with any that are left.
On tight disks it goes on. The first version did not, and with a hub that changed each second, tombstones that were flushed again and again used up the headroom for good.

**Cost.** Up to two slices of rows are in the runs twice, until they are merged. The run on separate machines was not repeated.

**Tests.** `a_flush_takes_no_leaves_back_from_their_new_home` (compaction).

# A disk that had only just been added stopped a cold start

**How it showed.** Seeds 10198 and 10303 of `one_bad_disk`, at 4970921. Machines lost power as a disk was added, and one other disk came back with another cluster's contents. The cluster waited for that one.

**Cause.** The new disk was not online yet, and counted as a second failure group that might lack a copy of some log. It held nothing.

**Fix.** Only disks in a mirror set count, since no other is ever given a copy.

**Test.** `nor_does_it_wait_because_another_has_only_just_been_added` (cluster), which failed before. Both seeds now pass.

**Cost.** None.

**A seed that only looked alike.** In 11304 a disk was lost as its mirror restarted, and a third was catching up. [That wait stays](waits-that-safety-needs.md), and the test allows it.
But it went by the views that members had published, and the epoch with the third disk was never settled. It now also asks the disks, and still excuses no wait for a disk that holds nothing.

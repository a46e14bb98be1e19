# Finding busy rows, and what goes to the hub

**Problem.** A leaf that every instance writes changes hands a few hundred times a second at most.
Its transactions must go to one instance instead, and nobody tells the server which rows those are.

## First: a census of commits (9d0336b)

Each instance samples the leaves of the transactions that it runs, about 3,000 in an interval, and
reports those that came up repeatedly. The hub calls a leaf busy if it is written, and touched 25 times
a second by the clients of more than one instance. It announces key ranges, which outlive splits.

Heat is judged by leaf, not by key: 100,000 equally popular accounts have no busy key, but every leaf
is busy. And it is judged by the *present* leaf: an empty table is one busy leaf, and a rule that kept
a range for as long as it had traffic would have kept the whole table at the hub for ever.

**It failed when it was needed most.** With 3,000 connections starting at once on a fresh ledger, the
baseline settled 18 to 85 transfers a second, and requests waited 39 s. All wanted the same two
leaves, so almost none committed, so the census saw no traffic, so nothing was forwarded. I had
reasoned that even a collapsed cluster would touch a busy leaf often enough. It does, but each visit
splits the leaf, and no one page stays warm for long enough to be noticed.

## Second: crowds (641e2a3)

An instance now counts the transactions that are *waiting* for each leaf. The fifth goes to the hub at
once, and those that wait ask again after 10 ms. This needs no interval and no agreement, and the census
then sees the traffic on the hub. A plain timeout was the other candidate, and was rejected unbuilt: a
slow disk looks the same, and would send all of an overloaded cluster's work to one instance.

## Third: gathering (641e2a3, 4ad132e)

Counters showed that sending a transaction costs less than fetching even one leaf. Closed loop on
*even*, on a 32-core machine that was busy with other work, so that only the CPU figures mean much:

| | CPU for a transfer, all instances | pages moved | transfers/s |
|---|---|---|---|
| each instance runs its own | 190 µs | 4.5 | 102,000 |
| all run on the hub | 82 µs, 47 of them on the hub | 0 | 129,000 |

Between real machines at 40,000 a second on *customers*, p50 and p99 were 5.5 and 9 ms gathered, and 6
to 9 and 12 to 22 ms spread (the same run, after the hub was killed). So while the pages in use fit in
three quarters of the hub's cache, and instances are passing them around, the quiet transactions go to
the hub too. When the hub has to evict and read, the work is spread again.

What that costs, plainly: with the data cached, more instances add connections and availability, but
little rate, as one instance's cores are the ceiling. And a failure of the hub touches all such work.
Only tables that several instances write are gathered, so that work which one instance has to itself
does not depend on the hub. `[tuning] gathering = false` turns it off.

**Wrong guess:** that the change could be made at once. On real machines the new hub then pulled every
page through its one link, and p99 was a second for a second. The share now moves at the pace of
30,000 pages a second. And while all is quiet, the role of hub goes to whichever instance has most of the
cached pages, so that the traffic after a bulk load finds them in place.

## Not built

- **Several hubs** for unrelated busy sets. There is one.
- **Sending rows instead of pages.** [Leases](52-leasing-quiet-leaves.md) took its place.

## A change of schema at peak

Running the audit's clients beside the benchmark, on real machines, cut 40,000 transfers a second to
between 1,500 and 8,000. They change the schema several times a second, and after each change the hub
declined everything in flight, which the origins then ran themselves, dragging the busy pages away. Now
an origin reads the new catalog and sends the transaction again: 40,000 a second in the same test, with
a p99 of 103 ms. Any path that says "then the origin runs it" is a way back into the collapse.

# Ten times the caches

The first runs at the size that the brief asks for: 41 to 46 GiB, behind eight caches of 512 MiB. The figures are in
[performance.md](../../docs/performance.md). **The target was missed,** and this is what was tried.

| change | why | what it gave |
|---|---|---|
| The clock gives credit to pages that are used again, and inner nodes stay in the cache once the hints are full | a stream of cold leaves pushed out the pages that lead to them | 2.8 reads for a transfer's 3 cold leaves, and almost none of inner nodes |
| Evictions have a lane of their own to each disk, and a sixteenth of the cache is kept free | misses waited for frames behind the slowest disk | 34,500 a second against 29,700 |
| A late read is sent to the other mirror too, and begins with the mirror that has been quicker | a transfer waits for the slowest of three disks | 34,500 against 31,100; the choice of mirror was not measured apart |
| [Leases](52-leasing-quiet-leaves.md) | the hub did all its transfers' page I/O | room on the hub, and no rate |

Those rates are closed loops, with the change switched on and off every 12 s, as the machines' speed drifts by more
than any of these gains. At a fixed 20,000 a second, switching off the lane, the second read or the inner nodes made **no difference
to latency.**

**Tried and dropped,** for no clear gain: pacing the links, evicting without a flush, deeper queues, and smaller eviction batches.
Deepening the background lane instead of adding one failed the disk's test of its lanes. Compression was not built: an instance can
send 640 MB/s or more, several times what it needs, and the tunnels are limited by packets.

## What is left

**Rate** is set by the slowest disk machine, since every disk has an equal share of the writes. Many of these virtual machines lost 25 to 48% of their
time to their hosts, and which ones changed by the minute. Nine I/Os a transfer is what a B-tree with random keys and two mirrors
costs. Only buffering inserts and merging them later would cut that, and that is another storage design.

**Latency is not explained.** At only 10,000 a second the median was 32 ms, though the devices took under 1 ms for an operation. At 15,000
the time went to page transfers (26 ms), disk reads (20 ms) and the redo flush (13 ms). A transfer makes five lock requests and three reads, and waits for the slowest, so one
starved instance delays nearly all of them; but leaving that instance out did not mend it. The earlier 19 ms at 25,000 a second was on
other machines, with a quarter of the data. The two versions were not run side by side, so a regression is not ruled out.

**Four instances that joined at once,** just after heavy traffic, read the logs and rebuilt a million pages, for 11 s. One or two at a time
had taken 0.15 s. The cause was not found.

# Flushing without holding up payments

All on eight 8-core instances, 24 2-core disk machines and one client, about 2 ms apart, with TLS and 1 GiB caches. Each figure is **one run** of
45 to 70 s, on machines whose speed drifts, so only the traces are firm:

```sh
conclave bench --case customers --history 20000000 --rate 40000 --duration 60s
```

**Problem.** The first version needed only 0.1 I/Os for a transfer, and had a p99 of 96 ms. The bad seconds were those of the flushes, and `top` gave them all to the redo flush.

| commit | change | p99, ms | longest | quarter-seconds with p99 over 35 ms |
|---|---|---|---|---|
| 85458ea | a flush as fast as it can: 2 s for 90 MB | 96 | 1,016 | |
| 4db7ad2 | paced at four times the trees' growth, and runs written in even pieces | 72; 69 | 141; 332 | 24 of 212; 10 of 192 |
| 01ebc5b | less redo for merges; hedges back off (no history in this run) | 57 | 97 | 14 of 292 |

**A wrong guess: the disks.** Each run is a new file, so I suspected hole punching and allocating writes. On those machines a 12 KiB durable write beside either never took over 3 ms.
Timers in the disk servers then showed no slow operation at all during a stall.

**What it was.** Timers in the log's writer showed writes of 256 KiB, and hedges of the same, a score at a time. Hot accounts leave thousands of empty leaves behind each flush, and absorbing
each logged an image of its full neighbour. That burst made writes late; each hedge sent the whole backlog again, to the same few links; and that made the next hedge late. Absorbing an empty leaf
now logs a new fence, and patience doubles with each hedge in a row.

In the last run the longest bad stretch, of 1.25 s, was not seen by any instance, so it was the one client machine's.

## Who flushes

At first whoever wrote a tree flushed it. In a load through three instances they took each other's leaves and lost each other's generations: 45 s for 8 million transfers, against 19 s
before large commits were slowed at all. Since 85458ea the members report their growth to the hub, which alone flushes. Rivals remain safe, and the simulator still makes them.

## The price: loading

A load of sorted batches used to run on all instances, through eight logs: 4.4 million rows a second. Now it goes through the hub (journal 161), and alternates between filling the delta and waiting
for its flush: **about 1 million rows a second.**

After five minutes of that, 96 connections outran flushes that took 10 to 19 s each, and one `COPY` ended in 08007 with no fault. Two instances may have been following the wrong hub ([190](190-two-hubs.md)). It was not looked into further.

Since 11d0da8 the bench sends `COPY`s of 4 million rows, which are written straight into runs (journal 162): **525 million rows in 3.5 minutes, or 2.5 million a second,** through eight connections.
That holds only for vacant ranges of keys. A slice among older rows is checked key by key, its false positives are read nearly one at a time, and it begins again whenever a rival
commits first: six such slices took over two minutes, and the last was given 40P01 for waiting 30 s while it held nothing. That is mended (47675e3), and later ages go through one connection. The check is still slow.

# What real machines showed

The figures are in [the journal](194-figures-of-earlier-versions.md#on-real-machines). These are the decisions that they led to.

**Stalls of 200 ms: a remedy that did nothing.** In a long run at 40,000 a second, one second in twenty had a
p99 over 25 ms, often just over 200 ms with an ordinary median. That is Linux's least retransmission timeout,
so I lowered it to 10 ms between cluster processes (58beeac), which needs `unsafe`. With 0.1% of the disks'
packets dropped, p99 and p99.9 were 14 and 23 ms without it and 13 and 119 ms with it. A busy connection finds
a loss from the packets behind it, and never waits for that timer. It was removed (64c86e6). A client's
connection carries one packet at a time and does wait, so the loss is more likely there; that is not shown.

**One client machine was taken for the cluster's limit** for half an hour; see [63](63-outcomes-of-forwarded-work.md).
Two clients gave 160,000 a second where one gave 94,000.

**Eviction limits a cold instance.** Each miss of a full cache waits for a dirty page to be written, and only
1,024 were in flight at once. Letting that grow with the cache took one instance from 11,000 to 13,500 transfers
a second on 3.7 GiB with 512 MiB of cache (one run each). Every batch still ends with a flush on every disk that it
touched. Leaving the flush to the checkpoint would save that, but a disk that lost power would then have to
start a recovery; not tried.

**Memory.** A bulk load took an instance 569 MiB beyond its cache, against a limit of 512. Hints for the inner
pages now get 48 MiB and a 64th of the cache, instead of 96 MiB, and a merge reads half as much at a time.

**Power loss.** The audit's clients, beside the benchmark, saw every promise hold through real power cuts of
one vote disk, of all disks, and of everything. The same run exposed the collapse after a change of schema
that [62](62-finding-busy-rows.md) describes. No test on one machine had combined the two at that rate.

**Old beside new, too late.** Each change after df4a72d was judged on its own, on machines whose speed changed from minute to minute, and I put
a 30-minute p99 of 60 ms down to them. Only at the end did both versions run alternately on the same machines: df4a72d had 19.5 and 24.3 ms in
its first two runs, and db2e83c had 31.2 and 109.6; later each had 23 to 24. The understudy's fetching is the suspect, and is untested. That comparison
should have come first. Two runs were also lost because instances kept running while their disks were wiped; the first time I blamed
the machines, and it was a fault of the disk server (0764fcb).

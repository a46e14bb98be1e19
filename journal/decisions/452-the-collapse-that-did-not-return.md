# The collapse that did not return, and loading side by side

[One run of 0.3.0](../checks/figures-of-0.3.0.md) on 100 million transfers fell to 7,000 a second, after about 13 million payments. **Its cause is still not known.**

| attempt, all with the old compaction | result |
|---|---|
| At full size on a shared machine: 120,000 for 240 s, with pipelines flat out beside it for the last 100; about 40 million payments. Evictions of slow hubs were off. | No collapse. The depth ran away ([450](450-merges-in-columns.md)). |
| At an eighth, with a cache an eighth too small for that | None. |
| On 30 million, overloaded, with the hub paused until it was evicted | It fell to 10,000 a second, but only as other work took the machine's load to 76. |
| At full size on a quiet machine of the same kind, three times: 180,000 for about 90 s, or about 14 million payments | None. They ended just beyond the point of the first. |

The suspects that did not show: the hub read no pages once it was warm, no tree was flushed as oversized, and no log filled.

The first run's last figures tell something. A median of 20 ms is that of full speed, and its p99 was 1.75 s. So all clients probably ran together for some 70 ms, and then stood still together.
Its processors waited 1,003 s for their host, against 60 at most here. In one of the new runs the device alone held the rate at 125,000 for 36 s, with operations of up to 58 ms.
So the machine is the best guess. `scripts/timeline.py` would now tell.

**That guess was probably wrong:** [a longer run of 0.4.0](../checks/figures-of-0.4.0.md) collapsed on a quiet host.

## The loader

A load of 20 million kept two cores busy. The first `COPY`s all found their table small, and queued to hold it. Each then kept that hold for its whole slice.
The bench now sends 16,000 rows first, and then smaller slices through three connections for each instance. A patch over one empty leaf is no longer compared with it key by key.
That load took about 88 s before and 31 after, once each on a saturated machine. **Other clients' loads into an empty table still take turns.**

On the quiet machine, starting a cluster and loading 100 million took about 80 s. **The target of 10 million transfers a second is missed eightfold.** A row costs 1.8 µs in client and server together,
spread over text, casts and sorting, so `COPY` cannot pass 6 million on 32 cores. A loader that writes runs itself was not built.

"Verified 653s" was the time of that whole cluster, not of its verification. That read 67 million rows in 35 s here, in four parts. It now takes a part for each million transfers, not five.

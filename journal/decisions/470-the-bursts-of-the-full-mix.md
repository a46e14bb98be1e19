# Why the bursts of the full mix took 130 ms

**Problem.** At 40,000 transfers a second with threefold bursts, the median wait was 58 ms and p99 132. The limit is 25.

**Wrong guess.** That forwarded reads, or the report beside them, swamped the hub, and that reads had to become fetches of rows.

**What showed the cause.** `EXPLAIN=1 scripts/figures.py` prints what each kind of process spends, and what requests wait for. On a quiet machine of 32 cores, in three runs,
the bench reported medians of 49 to 65 ms while a request spent 7 to 8 ms in the cluster. So the queue was in front of it.

The bench chose its threads by the mean rate of transfers, and got four. A burst has 248,000 requests a second, and a transfer with its read costs the bench 43 µs: 5.2 processors.
Four threads send a burst of 333 ms in 430, so its last request is 97 ms late. The p99s were 97 to 117 ms.

**Chosen.** The bench counts its peak of requests. **That mends the measurement, and is no gain of the server.** Earlier figures of this case, for any release, are the bench's own.
[474](474-the-figures-of-a-wider-hub.md) has both releases under the mended bench.

**Not built: reads as fetches of rows.** A forwarded read costs the hub about 19,000 instructions and its origin 12,000. Only 3,000 of the hub's are SQL. A fetch would move a script's
cost to the origin and add a second entrance to the confirmation of reads, and on one machine the sum is what counts. That is reasoned. It may pay where a hub has a machine of its own and many reads.

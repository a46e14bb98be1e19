# What bounds the stream

**The problem.** [521](521-what-a-standby-costs.md) left lags of 2 to 3 s unexplained, and nobody knew whether one task limits a stage below 200,000 payments a second.
[The check](../checks/large-data-and-the-stream.md) has each stage's cost. None is bound by its processor time. Two waited needlessly.

**The collector** wrote a segment 256 KiB at a time. At 200,000 a second that is 80 waits for the disks a second, in the task that also packs for a third of it. At 5 ms each, little would be left.
It now writes four pieces together. On simulated disks of 100 ms a full segment took 430 ms, and now takes under 300, which a test asserts. Redo may wait behind 1 MiB in place of a quarter.
Neither effect was measured on a device. Packing one segment while the last is written was not built.

**The standby's lag is its cold cache.** It rose to 2.4 s while the accounts' 32,000 leaves were read, and fell to 0.15–0.43 s within a second of the last. One task took up to 16,384 rows, and so a whole tick's of a table,
and read 256 leaves at a time. It now takes 2,048. In turn, at 30,000 a second on 3 million accounts, with a load of over 110:

| | before | after |
|---|---|---|
| the longest lag from a cold start, s | 5.2, 4.1, 4.2 | 4.1, 3.4, 3.2 |
| µs a payment while catching up, six times | 7.3 to 14.2 | 7.1 to 11.4 |

So **a standby that has just started is still seconds behind.** Reading its leaves ahead was not built.

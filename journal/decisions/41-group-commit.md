# Group commit: when to write

**Problem.** Eight logs, each mirrored, share one device that does about 28,000 durable writes a second,
and page reads and checkpoints need it too. Every write also pads its last block, and recovery reads the
padding.

**Options.** Both keep up to four writes in flight.

- *Eager:* write whenever there is something to write.
- *Paced:* begin a write at most once a millisecond, unless 256 KiB are waiting. Timers are too coarse for
  that, so it is the first append after the due time that wakes the writer. A fixed pace would hold a
  lone client to a commit every millisecond or two for nothing, so after four waits in a row that no
  append ended, the next 256 writes need not wait if none is in flight.

`cargo run --release -p conclave-redo --example commit -- NODES 0|1000 LOAD...` at 15e34c7: 300-byte records,
eight disk servers, real files. One run of each, on a 32-core machine **busy with other work** (load 39),
so trust the counts more than the latencies. Each write goes to two disks.

| load | eager: writes/s | ring bytes a record | p50 / p99, ms | paced: writes/s | ring bytes a record | p50 / p99, ms |
|---|---|---|---|---|---|---|
| 8 logs, 8,000 a second | 7,963 | 4,076 | 0.7 / 4.0 | 5,369 | 2,749 | 1.7 / 9.0 |
| 8 logs, 40,000 a second | 12,757 | 1,348 | 2.7 / 10.0 | 5,863 | 650 | 2.3 / 12.2 |
| 8 logs, 120,000 a second | 12,140 | 612 | 3.2 / 13.1 | 6,808 | 468 | 1.9 / 10.7 |
| 1 log, 150,000 a second | 2,388 | 347 | 2.4 / 16.4 | 931 | 319 | 1.6 / 7.4 |
| 1 log, one client | 1,074 | 4,094 | 0.5 / 7.0 | 1,010 | 4,094 | 0.5 / 6.7 |

With 3,000 clients committing as fast as they could, one log took 483,000 records a second eager and
632,000 paced.

**Decision: paced.** At the rates that matter it halves the writes. We expected to pay for that in latency,
but the median fell: the eager logs were making some 25,000 device writes a second, and queueing behind each
other. It does cost a millisecond at light load. `write_interval: 0` gives the eager log.

**Not done: writing a new ring through once.** On its first lap a ring is a hole in a sparse file. In the
calmer of two runs, the median at 40,000 and 120,000 a second was 1.8 and 2.3 ms on the first lap, and 1.3
and 1.6 ms later; in the other, the machine's load swamped the first lap. That did not seem worth writing
4 GiB at the first start. Zeros are now written a little ahead of the log instead (journal 35).

# A load generator that shares the machine

**Problem.** The bench must offer 200,000 transfers a second on the cores that the cluster is using,
and must not flatter the server.

**Choices** (reasoned, apart from the figures).

- *Its own protocol client,* of about 250 lines. A request is one write and one read on reused buffers.
  A general driver adds a task, a channel and allocations to each; none was measured.
- *No timer for each request.* One watcher for each instance sends empty queries, and a silent
  instance loses all its connections at once. A time limit on requests would also fire during a
  recovery, when every instance is slow, and 3,000 reconnections would then be what was measured.
- *One queue of arrivals for each thread,* not a schedule for each connection as in pgbench. Both
  time from the scheduled send. With a shared queue, one slow answer does not delay an unrelated arrival.
- *A transfer is a function of its serial number,* and its reference is that number scrambled. Checking
  that every acknowledged transfer is there takes one byte for each, not a stored copy.
- *The password is stretched once,* not at each of 3,000 logins.
- *A search repeats no run that missed, except its first,* which meets cold caches: in the baseline that run
  had a p99 of 0.3 to 6 s, where nearly the same rate later had 27 ms. Another disturbed run can still end a search too low.

**Measured** at f08eb50, against `examples/null_server.rs`, over 3,000 connections with 4 threads. The
32-core machine was overloaded with other work (load 42), so the latencies mean little.

| offered | settled a second | the bench's CPU for each | of which in the kernel |
|---|---|---|---|
| 40,000 | 40,071 | 20 µs | 73% |
| 200,000 | 194,455 | 14 µs | 72% |
| closed loop | 416,105 | 9 µs | 78% |

# Messages between instances

**Problem.** Locks, pages and forwarded transactions make hundreds of thousands of messages a second for
each instance. If any of them could be lost, every protocol above would need its own timeouts and its own
care over duplicates.

**Decision** (4b72ca1). The mesh delivers once and in order for as long as both ends are members, across
reconnections, and otherwise has one end evicted. A layer above waits for an answer or for a new view.

## Shape (reasoned, not measured)

- **A connection for each channel,** so a 4 MB recovery message never delays a lock grant, and channels
  are handled in parallel.
- **Both directions on one connection.** A connection for each direction is simpler, but then TCP's
  acknowledgements cannot ride on the answers.
- **Whoever has something to send dials.** If only the lower node dialled, the higher could not repair a
  half-open connection, and every link would need keep-alives: some 1,500 a second in an idle cluster, and
  in every simulated second. The price is a tie-break for when both dial, on which only progress depends.
- **Traffic with an unknown member waits.** We first meant to drop it, but a node can hear of a member
  from a peer before its own view has that member. Holding each message until the receiver had the
  sender's epoch would also do, but would stall all traffic at every change of epoch.

## Batching (measured)

The writer sends whatever is queued in one system call. That alone batches badly: the scheduler runs a
task that has just been woken next, so the writer tends to leave with the one message that woke it. We
tried letting it yield once first.

`cargo run --release -p conclave-mesh --example throughput -- 4 CALLERS REPLY_BYTES` at 1c3e5b0, with and
without that line: seven members call one hub. Two runs each, on a 32-core machine busy with other work.
CPU is for a request and its reply, at both ends together.

| callers on each member, reply | no yield: thousand calls/s | CPU, µs | yield: thousand calls/s | CPU, µs |
|---|---|---|---|---|
| 1, 100 B | 63, 66 | 44, 44 | 53, 47 | 53, 66 |
| 16, 100 B | 287, 312 | 22, 24 | 579, 492 | 8.1, 9.4 |
| 375, 100 B | 428, 427 | 19, 18 | 731, 955 | 7.0, 6.5 |
| 375, 4 KiB | 381, 323 | 21, 23 | 386, 369 | 11, 11 |

The yield stays. Under load it cuts CPU to a half or a third. We had guessed that it would be free on an
idle link; it adds 20 to 40 µs to a round trip of 110.

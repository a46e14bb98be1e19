# Plain files take turns; database files do not

**Problem.** A writer that dies leaves mirrors that differ. So do two living writers whose writes reach
the mirrors in different orders. And `fs write` takes any offset, so two nodes may read, change and
write one block at once. The database has its own locks and redo, and must pay for none of this.

**Options** (reasoned; only the last was built).

1. Each node keeps a write-intent block on disk. That mends a dead writer's blocks, but does nothing
   about two living ones, and the mending itself races with them.
2. Send all plain writes through the control node. Simple, but then nodes do not do their own I/O.
3. *Chosen.* The intent is a record in the metadata log, and is also a place in the queue for those
   blocks. The control node ends a dead writer's turn by making its copies equal. One mechanism is
   both lock and intent, and survives a takeover with no further code.

Reads go to the first online copy, and that copy is written last. So readers agree at every moment,
also before the writer is evicted, and never wait for the mending.

The price is latency: a plain write is two log writes, one write for each copy in turn, and a stamp. It
also waits for a takeover. A database write is one parallel round to the disks.

## A write outlives its caller

The quarantine waits for each member's I/O by the old map. But in Rust a caller may drop a write that
has been sent, which would release its guard while the write can still land. Spawning each write would
cure that, at two wake-ups for every commit. Instead the write runs in the caller's task, and moves to
a task of its own only if it is dropped unfinished.

## Do the tests notice?

With the quarantine switched off (`Bug::NoQuarantine`), writes land in another file, in the simulator
and with real processes. We also broke seven other rules by hand, one at a time. The simulator's tests
caught four: ignoring a resync's races, forgetting that a member had left, forgetting receipts, and not
zeroing. We had expected random faults to catch the other three, and the everyday seeds did not:
skipping a disk before all members have stopped reading it, starting a resync before older writes have
ended, and writing first the copy that is read. Each needs one node to be late at one exact moment.
Each now has a test of its own (2ba5263), which fails when its rule is broken.

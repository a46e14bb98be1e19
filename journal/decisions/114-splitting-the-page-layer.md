# Giving the page layer's state owners

**Problem.** `pages::Instance` had 36 fields and methods in 19 files, and its six folders imported each other in a cycle.
Any file could touch any field, so the files were short and nothing could be understood alone.

**Decision** (fc2ed27). Each part is a type with private state, and holds only parts that were made before it:

```text
DataFile, BufferCache, Post  <-  Locks  <-  Loader, PageWriter, Evictor  <-  Standby  <-  Recovery, Checkpointer  <-  Pages
```

Four cycles had to be cut.

| cycle | cut by |
|---|---|
| Locks need reads, writes and frames, and the end of each must advance a lock | The locks only queue the work (`DiskWork`, `Shortage`). Those who do it lie above, and call `finish_load`, `finish_write` and `feed` |
| A recall asks whether a round has closed, and a change asks which round it is | Each fact belongs to its reader. The checkpointer calls `Locks::close_round` and `BufferCache::begin_round` |
| Recovery and checkpoints shared an inbox, and each called the other | Each has its own messages and inbox. `instance::generation` runs them in turn, and gives reconfiguration a future for the settled log |
| A lock request names the standby's copy, and the standby borrows pages through the locks | A trait with one method (`UnlockedCopies`), called on a miss only |

**Not chosen.** Methods on `Pages` in each folder would have kept the cycle, through the handle. So `Pages` forwards, in one file.
A crate for each part would have had the compiler check the arrows, but would have made frames and messages public.
`crates/pages/tests/layers.rs` checks them instead.

**Cost.** A latch follows one more pointer, which never changes. It takes no more locks, allocations or reference counts.
The `Checkpointer` needs more than the cache and the log: the locks to close a round, the writer, and the standby, which must
stop trusting old copies before a cut.

**Assertions.** The numbered invariants of `pages`, `redo`, `tree`, `storage` and `disk` are now asserted in release builds, where
that takes a few comparisons. `git grep 'invariants\? [0-9]' crates` lists them. Those that span machines, or need a scan
(that no dirty page outlives its round, for one), are still watched only by the simulator's checkers and by `conclave check`.

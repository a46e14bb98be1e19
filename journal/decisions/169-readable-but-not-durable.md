# A block that could be read, and was not durable

**The failure.** In the simulator (`batches`, seed 2013, at 6bb3afb) all five devices failed for five seconds. The last write of
a redo log failed on all three copies, and yet its block reached all three devices' caches. After the repair the log was sealed:
every copy showed the block, so it was counted and not written again. Recovery used it. Two seconds later the power failed, the
block vanished everywhere, and the sealed log ended with a hole. The cluster reported damage, and never served again.

**The kind.** Whoever tidies up after a dead writer skips the write if all copies agree (`Copies::agree`). That assumes that what
can be read is durable. A disk server made that true when it *started*, by a flush. It was false in three cases:

| the write | who could take it for durable |
|---|---|
| failed, and the boot ended without a restart | the seal, a ring's directory, the metadata log's takeover, a plain file's repair |
| failed for lack of space, which does not end the boot | the same |
| was volatile, and its writer died before the flush | whoever finds a page current on every copy |

Hedge logs are safe, since the seal writes what it takes from them. So is a resync, which flushes its target, and a backup, which
reads logs only as far as they are known to be durable or sealed.

**Options.**

- *Always write again,* in each of those places. It mends the ones that we know, and adds a write to every failover.
- *Flush in each of those places.* The same, with a round trip in place of the write.
- **A fence flushes,** if any volatile or failed write has ended since the last flush. Nobody tidies up before the writer is fenced,
  and a disk reopens only by a fence, so one rule in the lowest layer covers every reader, also those yet to be written (disk
  invariant 8). It costs nothing when no such write is pending. Otherwise it is one flush beside the two durable writes of the fence.

**Left.** On a file system without direct I/O, Linux may keep showing a page whose write-back failed, and no flush stores it.

```sh
cargo test -p conclave-disk -p conclave-redo survives_a_power_cut     # both failed before
```

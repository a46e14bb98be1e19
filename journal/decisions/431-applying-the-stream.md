# Applying the stream

**The problem.** A restore to a time, and later a standby, must apply a million rows a second.

- *Replay redo onto pages.* That is fastest, but ties the copy to the source's layout and release, and needs every run that any compaction writes.
- *Apply commit by commit.* That costs what the payments did, and hot rows keep it serial.
- **Chosen: large batches, sorted by tree and key, with only the last change of each row, written blindly and side by side.** Repeating is harmless, so progress is
  one link in the restore's bookmark. The copy is whole only between batches, which a standby that serves reads will have to respect.

A tree that was made after the backup keeps its number, and gets another root page, which the registry records. Moving whatever lay on its original page was
the alternative, and needed every kind of page to be movable.

The restore applies as the formatter, node 0, so "no instance can join until it is finished" holds unchanged. Its log borrows the room of the first instance's.

## Measured

893,356 payments, about 4.5 million rows, over a million accounts. The machine had a load average of 83 on 32 cores, and the disks were in memory.

| restore | seconds | user | system |
|---|---|---|---|
| the backup alone | 2.2, 2.3, 2.1 | 0.2, 0.3, 0.3 | 0.8, 0.8, 0.6 |
| with the archive | 10.1, 8.5, 10.6 | 8.2, 8.2, 8.7 | 6.1, 4.0, 6.3 |

That is 0.53 to 0.71 million rows a second, including the last checkpoint, on fewer than two cores' worth of time. A row costs the command 2.5 to 3.1 µs,
so a million a second needs about three cores beside the disk servers. That is an inference: no quiet machine was to be had, and no tree was large.

## Object storage

`object_store` and the AWS SDK bring an asynchronous HTTP stack into everybody's build. `rusty-s3` only signs, and `ureq` uses the `rustls` and `ring` that were there.
The price is that credentials come only from the environment.

A bucket has no locks, so one object is a lease, kept by conditional writes. SeaweedFS held a write of it for over 10 s, and applied it after the command had
given up on it and deleted the object. The next command then waits 30 s, which is safe.

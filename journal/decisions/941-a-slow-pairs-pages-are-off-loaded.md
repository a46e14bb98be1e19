# 941. A slow pair's pages are off-loaded

**The problem.** A log is cut only when all its pages are written. With both disks of one pair in six at 0.3 MB/s, no checkpoint ended, and payments stood still for 25 s of 60.

**The options.**

| | result |
|---|---|
| Log the pair's dirty pages whole, each round | In a trial: no standstill with a log of 192 MiB, but 2.75 s of 55 with 128, and 34 s of 45 with 96. It cannot be mended. A round may begin with an eighth of the log free, the log must hold two rounds' images, and a cache can be far larger than a log. Each image goes to five disks, every round, and `checkpoint()` would no longer mean that pages are on disk. |
| Move the extents away | It has to read them from the slow pair. |
| **Write the pages to another pair** | Chosen. It is known as write off-loading. |

The witness already says which write of a page is the last. So nothing has to list where a page is: a reader that does not find the marked write at home looks in the off-load files of that extent.
The pages become clean, so checkpoints, recovery, standbys and backups are unchanged, and the log's size does not matter.

**The safety rules.**

1. Slowness decides only where to write.
2. A write that is waited for no longer pins its pages: they keep their owner, and are only off-loaded, until it ends. A place in an off-load file whose write is given up takes no more.
3. A file has one writer. It is deleted only once that has closed it or is fenced, each page that any copy holds has been written again under its lock, and a stamp has followed.

**Results,** one run each, at a fifth of the main job with logs of only 96 MiB, and the pair at 0.3 MB/s for 60 s. The books held. The old program was not run again.

| | standstill | longest wait | p99 |
|---|---|---|---|
| 12 disks; the pair has no vote | none | 190 ms | 30 to 125 ms, on a crowded machine where it was 50 to 115 before the fault |
| 6 disks; one of the pair votes | none | **17 s** | about 18 ms in most seconds; 0.5% of payments were late |

In the second, a few payments waited 8.5 s again and again, while all others went on. **That was not traced.** They may need a block or a pinned page of the slow pair.

**What failed.**

- A file for each extent. Making one takes three stamps, each of three round trips to the slow disks, and the control node makes one at a time. At 30 KB/s that was 18 s for each. One file now serves all dirty extents in a window of 128.
- With six disks and five votes, the pair's vote disk went offline, and 10 s later its vote moved to the only disk without one: its slow mirror, which cannot go offline. Payments stood still for 8.75 s. A vote no longer moves to a slow disk.
- A log gave up a vote disk half a second after its queue was full, and stood still meanwhile: 830 ms in the simulator. It now begins at half full.
- `check` reported a lost write in the simulator. It takes a flaw for lasting if the worst copy outlives a checkpoint, as the data file's now may. It now watches the copies in all places.
- A shifted schedule showed two members spoiling each other's ballots on slow devices. Against a slow member, the next in line now waits for as long as its own last votes took.

**What is left.**

- If both disks have a vote, only one can go offline, and the logs wait for the other. That needs a disk that keeps its data and loses its vote slot, which the epoch record cannot say.
- Reads of what only that pair has are slow. So is an exclusive request from another instance for a pinned page, and whoever queues behind it. Ending the disk's session would call such a write back.
- A stamp still waits for every disk, so a round's end and a new file take some round trips to the slow ones.
- The proof of speed tries the link, and not the device. A slow device returns, and goes again if a log is nearly full.
- A resync of an off-load file does not ask the witness, so it does not survive a misread on one disk together with a dropped write on the other.

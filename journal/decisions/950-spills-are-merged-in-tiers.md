# 950. Spills of before-images are merged in tiers

**Problem.** For each batch of a scan the hub read up to 16 blocks of every spill, and was asked twice. So a scan got slower with every payment since its snapshot.
At 40,000 payments a second there is a spill about every 12 s, and by a model no scan of 12 TB would ever have ended.

**What was changed.** All four came together, and were not timed one by one.

| change | why |
|---|---|
| Four spills of a tier become one of the next, each tier on a task of its own | At most three of each tier are left: 15 after a thousand spills. A row is rewritten once for each tier. |
| All spills are read as one, 16 blocks in all, and the blocks at a read's ends stay in memory | A batch read far more than it used, and the next read that again. |
| A member that alone has shown changes is not asked again | The second round is for a change on *another* member. One member's own come in order. |
| A page of before-images is two allocations | It was 110 bytes for each row, and a B-tree at the reader. The bytes that are sent are the same. |

**What a merge keeps.** The first image of each key after each cut that is known, and all eras from the first that a snapshot may yet cut.
Keeping one for each era is simpler, but each report begins an era, and a busy account's block would grow without bound. A merge needs room for its inputs twice over, and without that it waits. It never costs a snapshot its life.

**Measured** on 8 shared cores: three instances, a table of 445 MB, 32 MiB for before-images, and `SELECT count(*), sum(amount)` on another instance than the hub. Every answer was the snapshot's first.

| payments since the snapshot | | spills | scan, s | the same on a new snapshot | the hub reads, MB | its processor, s |
|---|---|---|---|---|---|---|
| 0.3 million | before | 3 | 3.7, 2.6, 2.7 | 2.7, 2.1, 2.0 | 63 | 1.1 to 1.3 |
| | after | 3 | 2.0, 2.3, 2.1 | 1.7, 2.2, 2.0 | 9 | 0.4 to 0.5 |
| 3 million | before | 34 | 27.4, 20.0, 24.4 | 3.6, 2.5, 2.8 | 1,277 to 1,341 | 16 to 18 |
| | after | 4 | **2.8, 3.3, 2.8** | 2.2, 2.4, 2.2 | 98 | 1.4 to 1.7 |

**The limit** is one read of the images that the scan must undo: 6 million of 16 bytes, which is what is read now. **In the way:** a lookup by key still costs a block of each spill.

# Backup: a fuzzy copy, all the redo, and one instant

**Problem.** Twelve terabytes take hours to copy, while 200,000 pages change each second. The copy must equal one
instant, and a slow or dead backup must never fill a log or stall a commit.

| option (reasoned; only the last was built) | why not |
|---|---|
| Read the rows in a snapshot | It dies with any change of membership, and would keep hours of old rows. A restore would rebuild every index. |
| Copy a page before its first change | A 4 KiB write on the commit path for nearly every change under even traffic. |
| Copy changed pages in passes, then stop briefly | Under even traffic a pass must beat 800 MB/s to get any shorter, so a rate limit makes it endless. |
| Keep the redo until the backup has read it | A dead backup fills the rings and stops the database. |
| **Copy the pages from disk, and read the redo off the rings as it is written** | Chosen. A backup that falls a ring behind starts over. |

The instances keep no state for a backup, so the command simply asks another when one dies. The one thing that had to
be added is a memory of where each node's last 32 logs ended: a retired log used to vanish, and with it its end.

## The instant

| option (reasoned) | why not |
|---|---|
| Each log's durable end, asked for in turn | It can hold a transaction without one that it read from. This is a planted bug, and is caught. |
| Hold back acknowledgements and page transfers | That gives the state after a power cut: sound, but it may lack a commit that precedes one that it has. |
| A cut through the logical clock | Stamps are not in the redo, and the clock does not survive a death. |
| **Read all logs' ends twice, until nothing has moved** | Chosen. Members give out no log space meanwhile, for 20 ms at most at the first try. |

The hold only helps the ends to stand still. Safety comes from the two equal readings, so a member can end its hold
whenever it likes, and a reservation made earlier needs no special case.

## The restore

Replaying hours of redo onto the new disks would be as slow as the work that wrote it. So the backup sorts each 128 MiB
of redo by page, and the restore merges those runs with the pages and writes each page once, in order. A page is stored
as the image that redo already had a format for, so there is one kind of file. The restore runs as the format of the new
cluster, which already admitted nobody until it was finished.

**Nearly missed:** the data names members. Keys of rows without a primary key, holds on tables and the makers of trees
all contain an incarnation, and a new cluster would have counted from 1 again, and overwritten rows. A restored cluster
continues the old one's numbers.

## What testing found

In the simulator an observer records every change of every page. Each backup must equal a prefix of that record, and
restored ones enter the ledger's history as reports. Seeds 0 to 400 passed just before 2a99fc2, and 400 to 520 at b3737b4. The backup itself
never failed a seed. The restore did, 2 times in 276, in older code: if the last step of a format was decided but on no disk when
all disks restarted, neither a formatter nor a node could ever be admitted. A formatter now can be, and completes it.
Two other seeds were the test's mistake: it demanded a snapshot within 20 ms while delays were still being injected.

## Figures

At 96cb976, on one 32-core machine that was **very busy with other work (load 65 to 120)**, with all disks on one device.
Three instances, ten million accounts, 3,000 connections, 20,000 payments a second in runs of 8 s, alternately. Backups ran back to back
at the default limit of 256 MiB/s, into memory.

| | p50, ms | p99, ms | longest time without a payment, ms |
|---|---|---|---|
| without | 18, 19, 12 | 75, 92, 41 | 32, 35, 21 |
| with | 48, 30, 25 | 166, 120, 93 | 56, 60, 33 |

So there a backup about doubled the latency, and the rate was kept. Those backups ran at 90 to 213 MiB/s, start and end
included. Verifying 548 MiB ran at 599 MiB/s (one run), and restoring it onto four disks at 238, 364 and 273 MiB/s, in
240 MB of memory. A backup took up to 1.0 GB. One of 47 s, through a kill -9 of the control node under load, restored to books that verified.

At 40,000 a second (load 41 to 53) the machine was at its limit either way: p99 was 893, 938 and 22 ms without, and 520, 477 and
1,057 ms with, and the last run settled only 35,000 a second. That says little, except that no run with a backup was within 25 ms.

**The first version.** At 40,000 a second (7688d6a, load 21 to 31) p99 was 1.6 to 2.4 s with a backup on
the cluster's own device, against 16 ms, 21 ms and 1.1 s without; into memory, 0.4 and 1.1 s against 70 and 110 ms. It flushed 128 MiB at once, and read through whichever
instance answered first, which can be the hub. Now it flushes every 4 MiB and avoids the hub. Neither change was measured by itself.

**Not shown:** the cost on separate machines, and any database above 1.1 GiB. That memory stays bounded at 12 TB is reasoned.

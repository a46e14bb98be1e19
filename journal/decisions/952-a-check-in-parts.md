# 952. A check is dealt out in parts, by the command

**Problem.** One instance read each byte four times: 43 core-hours at 12 TB, with no sign of progress, and a failure lost all of it.

**Who leads.** The command, as for a backup. An instance that led would need a successor, and a stored bookmark a new file on the disks. The price is that `--resume` needs the same machine.
It is not the default, since a forgotten bookmark would make a later check skip what has rotted since.

**Indexes.**

| option | why, or why not |
|---|---|
| Each part looks up its rows' entries, on a short snapshot | It can resume anywhere. But it is a random read for each row, and another for each entry: 140 billion at a million a second are 39 hours. |
| Sums of parts, each on its own snapshot | Wrong: a row may move from one part to another between them. |
| **Sums of parts, on one snapshot that all members borrow** | One pass over each tree. Since [spills are merged](950-spills-are-merged-in-tiers.md), a long snapshot is cheap. |

So a table with indexes begins again when its snapshot is lost. Any other takes a new one for each 1,024 parts, and goes on. Such a snapshot covers only some trees, so the lender refuses it to `SET TRANSACTION SNAPSHOT`.

**Reads.** A run is verified from the bytes with which its copies were compared. That leaves three reads of each byte, and four with retention, whose ages are a pass of their own.

**Measured** on 8 shared cores, with five instances of four threads. Processor seconds include about 0.07 for each idle instance and second.

| one run each | s | instances' processor s | the busiest has |
|---|---|---|---|
| 0.17 GB, before; after | 1.6; 0.8 | 2.1; 2.7 | 1.7; 0.6 |
| 1.7 GB, before; after | 10.9; **5.2** | 20.1; 23.0 | 16.9; 4.9 |

So it is spread, and no cheaper: 12 TB are still about 45 core-hours. Six hours need 8 threads, and two need 23, which are half of the threads of six instances with 8 cores.
Beside the check, 4,000 payments a second had a p99 of 10.8 ms, against 5.6 without. Its eight tasks then had all eight cores.

**In the way.** One instance checks the pages and the trees. Tables are checked one after another, though each by all. A foreign key is still a lookup for each row.

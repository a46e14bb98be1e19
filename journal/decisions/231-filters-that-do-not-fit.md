# Filters for 2.4 billion transfers in 1 GiB

**Problem.** Each instance's clients send keys of all banks and accounts, so each needs every filter. By arithmetic, for ten million accounts:

| MB | one plane of `transfers` | its block indexes | prefix ends of `entries` |
|---|---|---|---|
| 800 million | 112 | 50 | about 120 |
| 2.4 billion | 337 | 150 | about 160 |

An origin has about 730 MB for these. That is four planes at 800 million. At 2.4 billion it is none for most of the bottom level, so one read, *if* the index is in memory. The hub and its two
standbys have about 100 MB, which is not even the prefix ends: a payment of their own clients would read every layer of both tables. They have three eighths of the clients.

**Changes** (ba0fa7e).
- **Block indexes compete with the planes** for memory, by the same measure. They had been left to the block cache, which is a fifth of it, among blocks that are never read again.
- **A part is granted run by run.** It had been all of a layer or nothing, and one plane of the bottom level is 40% of the memory.
- **A member that is short looks through a proxy:** one with at least twice its memory for runs. It sends what its own filters leave open, and gets findings back, on which
  no answer depends. After 30 ms it reads for itself.

| not built | why |
|---|---|
| More of the hub's cache for runs | Ten million accounts and the deltas need it. |
| Each member keeps the filters of a range of keys | It would make five times the memory of it, and is the next step for 12 TB. But every payment would pay the hop, and the aims are met without. |

**Flapping.** On eight machines the instances read 1.5 GB of filters a second during a load. A bulk check counted each key as a demand, though it reads a segment's
planes once for all of them. And absent prefix ends had a bonus that they lost by arriving (d696fe9). Now what is in memory may stay a tenth beyond its share, and two tests wait for the reads to stop.

**Measured** at a thirty-second of the size: six instances with 32 MiB, 312,000 accounts and 75 million transfers, *customers* at 5,000 a second, two runs of 30 s.
A transfer cost **1.05 and 1.04 reads,** of which the hub made 0.04 and 0.01, and 0.43 and 0.56 writes. Of those, 0.35 is redo, which is 0.1 at 40,000 a second. The second run had two
compactions of the bottom levels. The proxies were not measured on and off. An account's last ten entries cost 1.8 reads with 25 million transfers, and 2.2 with 75.

## What grew with the number of runs

Every ten seconds each member read all rows of all manifests and the maps of all files, and it read the manifests again after each large commit, in the way of payments. It now steps from header to
header, and asks only for the names of its own files. What is left is one read of a changed manifest, of 2,048 runs a tree at most, and a run's directory when it is first used.

All six instances started in 0.25 s on 2 GiB, and in 0.29 s on 6 GiB. They served at once: with 5,000 a second from the first moment, the longest wait was 0.3 and 0.7 s.

```sh
conclave up --detach --instances 6 --disks 6 --disk-size 3500MiB --cache 32MiB --redo 128MiB
conclave bench --accounts 312000 --history 75000000 --steps load
scripts/cost.py conclave-data --rate 5000 --connections 300 --duration 30s --warmup 0s
scripts/cold.py last-ten
```

# Wide rows, random keys and cold rows

Three or four instances on a busy machine, one run each unless more are shown. The counts are firm and the rates are not.

## Two random keys

`keys.sql` has a UUID for a key and a second unique one. With 10 million transfers behind 32 MiB, which is 320 million behind 1 GiB, *even* at 10,000 a second cost **0.59 and then 0.36 I/Os**
in two runs of 30 s. Of those, 0.22 and 0.10 were reads. `scripts/cold.py history` makes such a history.

## `wide.sql` had cost 6.4

I expected write amplification, small writes or the zeroing of new files. **It was none of them:** runs took 0.02 to 0.04 writes a transfer, and an extent is zeroed by one request.

| where it went | for each transfer | now (798b5be) |
|---|---|---|
| The two accounts, which do not fit the cache | 2 reads at most | stays |
| Older versions of those. All runs that passed their filters were read at once, on the theory that most were false positives | 0.55 reads | A run with three planes or more is read before the older ones. |
| Leaves of the hub. Updated rows could take half the cache before their flush, and the leaves of five growing trees took the rest | up to 3.7 reads and 8 writes | Once such rows have outgrown the cache, they get half the room that they had. |

The last was worse than it need be because of the test. At 10,000 a second a cache of 32 MiB gives a delta that lasts 0.7 s, and a flush takes 0.4 whatever its size. At that scale three runs of 25 s
still cost 3.7, 8.8 and 2.4: when the hub's leaves miss, so does the flush that would relieve it. Small commits are never slowed, so **a cache that holds under a few seconds of growth can still collapse.**

In the proportions of ten million accounts, 1 GiB and 48,000 a second (1.25 million, 128 MiB, 6,000) three runs of 40 s cost **2.26, 2.24 and 2.43.** Of that, 0.3 is redo, which is 0.1 at the full rate.

## Cold rows and queues, against bd4fd95

`scripts/tables.py`, three instances with 32 MiB, 144 clients in a closed loop, old and b7b27c3 in turn three times, in phases of 4 or 8 s. The median and the range of all phases:

| | bd4fd95 | now |
|---|---|---|
| 2 million rows updated at random: a second | 26,900 (21,500 to 36,600) | **23,700** (17,600 to 29,000) |
| µs of all instances; of the busiest | 89; 30 | 77; 43 |
| I/Os | 2.2 | 1.3 |
| a short queue: jobs a second | 515 (466 to 676) | 1,980 (986 to 4,270) |
| a backlog of 300,000: its first 4 s | 428 (396 to 433) | **120** (108 to 126) |
| and afterwards | 426 (398 to 616) | 3,920 (948 to 10,500) |

Cold updates cost less of everything but the hub, and their rates overlap, with a median that is 12% lower. Each has a hop more, which a closed loop shows. Rows that would fit all caches
together cost more than they did: 1.0 I/Os against 0.8 with 96 MiB. A backlog is slow until its first retrieval has ended ([177](177-retrieving-a-backlog.md)).

```sh
conclave up --detach --instances 4 --disks 4 --cache 128MiB --redo 256MiB
conclave bench --ledger workload/ledgers/wide.sql --case even --accounts 1250000 --steps load
scripts/cost.py conclave-data --ledger workload/ledgers/wide.sql --case even --rate 6000 --connections 400 --duration 40s
scripts/tables.py loaded OLD NEW OLD NEW OLD NEW --clients 48 --seconds 8
```

# The ten held-back ledgers

Nobody who tuned had read or run [these](../../workload/ledgers/README.md). **At first contact they settled 42,000 to 163,000 payments a second singly, and 44,000 to 221,000 in pipelines.**
Nine reached ten times PostgreSQL's best. `orm` reached nine times. Three stay well below the others, and those three collapsed when their calls came in batches.

## Method

An otherwise idle virtual machine of 32 cores, with 8 instances and 24 disks on one device. Both programs were release builds with LTO and the profile of 95bbc2c1, which had not seen these ledgers.
They ran in turn, three times each, with the older bench as the client. Each ledger had a fresh cluster, and the books were verified in all 65 clusters and on all ten PostgreSQL servers.

```sh
W='--warmup 1500ms --duration 1500ms'
scripts/figures.py '--case banks --rising-keys --ledger workload/ledgers/held-back/orm.sql' \
    "s: $W --connections 1000" "p: $W --connections 16 --pipeline 256"
```

**The runs are short, on young tables, and in closed loops.** PostgreSQL (`scripts/postgres.sh`) ran **once** for each ledger, for 1.5 s after 0.5 s, through 8, 16 and 64 connections and the same pipelines.
Eight connections were its best for nine ledgers, so fewer might be better still.

In rounds of 118 to 183 s, the processors together waited for the host for **22**, 3 and 8 s with the first program, and for 3, 2 and **14** s with the second. The rounds in bold were somewhat disturbed.
A cell has the three rounds in order: thousands a second, and p99 in ms. Ratios are of medians, singly and then in pipelines.

## First contact: 95bbc2c1

| | singly | in pipelines | PostgreSQL's best | × PostgreSQL |
|---|---|---|---|---|
| `chained` | 98.8 (20); 103.9 (13); 99.2 (14) | 101.5 (75); 94.7 (80); 96.5 (92) | 5.5 | 17.9; 17.4 |
| `directory` | 97.6 (17); 116.7 (14); 111.9 (15) | 108.3 (105); 109.3 (110); 116.2 (94) | 5.5 | 20.5; 20.0 |
| `exposure` | 152.8 (12); 167.4 (10); 163.2 (10) | 219.5 (27); 221.4 (26); 229.9 (25) | 6.0 | 27.0; 36.6 |
| `merchants` | 52.4 (23); 55.9 (22); 59.0 (21) | 52.8 (150); 52.2 (179); 52.5 (205) | 4.7 | 11.9; 11.2 |
| `messages` | 116.1 (14); 109.1 (16); 114.6 (16) | 102.2 (81); 113.9 (58); 107.6 (75) | 5.9 | 19.4; 18.2 |
| `netting` | 121.2 (12); 136.5 (12); 132.2 (11) | 146.6 (36); 172.2 (31); 152.7 (35) | 6.3 | 21.0; 24.3 |
| `orm` | 42.5 (32); 45.3 (30); 41.3 (33) | 44.4 (135); 51.1 (108); 44.0 (142) | 4.9 | 8.8; 9.2 |
| `pockets` | 154.1 (11); 153.9 (12); 138.1 (12) | 207.5 (29); 203.8 (34); 186.7 (31) | 5.9 | 26.1; 34.6 |
| `reserves` | 36.9 (35); 48.3 (26); 43.7 (29) | 46.1 (140); 53.0 (126); 45.7 (156) | 3.7 | 11.8; 12.4 |
| `versioned` | 110.4 (14); 125.9 (12); 109.5 (16) | 127.5 (44); 132.0 (50); 114.0 (49) | 5.8 | 18.9; 21.9 |

Before that, each ran once on *banks* and on 200,000 *customers*, with three instances on a saturated machine, for its counts. Wherever those could be read, every call took the fast path, none was declined,
and at most 6 pages moved for 1,000 calls. They lost 4 to 17 runs in 100 commits on *banks*, and 1 to 6 on *customers*. The books verified.

`merchants`, `orm` and `reserves` draw from a sequence after they have updated a busy row, [which still serialises](../decisions/1000-speculative-reads.md). They also cost the hub most, 150 to 275 µs a payment with its waits. The two causes were not told apart.

## What else was found

These were single runs on the saturated machine. Twenty-eight forms of a plain payment were tried too.

| | |
|---|---|
| With 100 calls under one `Sync`, `orm`, `merchants`, `reserves` and `audited` settled nothing, and their sessions were ended. | [Mended](../decisions/1180-batches-that-draw.md) |
| A last `COMMIT`, or a local `statement_timeout`, left 4 and 6% of the rate. | [Mended](../decisions/1181-a-last-commit.md) |
| Every query of `pg_stat_statements` failed once it had counted a page of a table outside `public`. | Mended |
| `EXECUTE` plans its text each time, and costs the hub four to ten times as much. | Left |
| `pg_notify` loses 24 to 30 runs in 100, and a counter in a table without a key 21 to 38. | Left |
| A `bigint` key that is compared with a `numeric` leaves 6% of the rate, presumably by a scan. | Left |
| A procedure that loops over 50 payments of `pockets` lost ten runs a call, and settled 4,000 payments a second. | Left |
| `MERGE`, `REFERENCING` and a routine's `SET timezone` are refused with 0A000. | Left |

## After the fixes

This program is 64cec7d0 with those three fixes. **None of them is meant to change these rows,** and no gain is claimed.

| | singly | in pipelines | ÷ first contact | p99 at 40,000, once |
|---|---|---|---|---|
| `chained` | 96.7 (16); 99.4 (14); 93.2 (15) | 85.6 (91); 94.2 (76); 91.0 (81) | 0.97; 0.94 | 10 |
| `directory` | 122.8 (13); 113.5 (14); 103.0 (16) | 133.0 (41); 121.2 (78); 102.8 (127) | 1.01; 1.11 | 26 |
| `exposure` | 185.0 (9); 171.6 (9); 144.4 (11) | 251.4 (26); 234.2 (24); 206.3 (27) | 1.05; 1.06 | 8 |
| `merchants` | 56.5 (22); 55.0 (23); 54.1 (23) | 61.1 (158); 62.4 (109); 52.0 (131) | 0.98; 1.16 | 11 |
| `messages` | 111.8 (16); 115.4 (14); 103.1 (17) | 107.4 (60); 114.9 (48); 97.3 (62) | 0.98; 1.00 | 12 |
| `netting` | 137.0 (11); 132.8 (12); 125.1 (13) | 159.9 (34); 148.5 (35); 141.7 (44) | 1.00; 0.97 | 10 |
| `orm` | 45.2 (29); 41.2 (32); 40.3 (33) | 51.0 (121); 50.5 (118); 44.1 (142) | 0.97; 1.14 | 13 |
| `pockets` | 157.8 (11); 146.5 (13); 144.4 (11) | 199.7 (31); 201.7 (30); 186.2 (31) | 0.95; 0.98 | 9 |
| `reserves` | 49.1 (25); 46.1 (28); 47.4 (28) | 54.2 (123); 52.9 (122); 51.3 (134) | 1.08; 1.15 | 15 |
| `versioned` | 127.1 (12); 124.2 (12); 120.8 (13) | 139.1 (38); 137.2 (42); 134.3 (42) | 1.12; 1.08 | 9 |

The offered rate was held for 2 s, with payments only. `directory` missed 25 ms.

| | 95bbc2c1 | after |
|---|---|---|
| our own ledger on *banks*, 100 calls under one `Sync`, 64 connections | 72.1 (105), once | 89.7 (91); 80.6 (93) |
| `orm`, the same through 32, for 3 s after 10 s | not run | 18.3 (208), once |
| *customers* in the full mix, 40,000 a second in threefold bursts, for 10 s | not run | 40.1 (23), once |

The target of 100,000 for batches is missed.

**Not run:** a history, faults, or reads and a purge beside these ledgers; `set_config` by itself; the nine earlier forms of [900](../decisions/900-what-has-run-decides-where-work-goes.md).

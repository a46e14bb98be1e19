# Hot rows, open transactions and a history, timed beside 0.5.0

The gains of [1000](../decisions/1000-speculative-reads.md), [1020](../decisions/1020-packing-rows-by-column.md), [1021](../decisions/1021-thrifty-merges.md) and [1040](../decisions/1040-why-open-transactions-were-slow.md) had each been timed once on 32 cores.
Here release 0.5.0 (c9bf88b7) and the new program ran in turn, three times each. Nine ledgers of ten are faster, and so are open transactions.
On a history the new program holds 200,000 payments a second, where 0.5.0 does not. **It kept p99 within 25 ms in none of three runs at that rate, and in one of three at 150,000.**

## Method

An otherwise idle virtual machine of 32 cores, with 8 instances and 24 disks on its one device. Each program made its own clusters, and the newer bench was the client of both. The books were verified in all 78 clusters.

The young ledgers ran on c72db9b8, with both programs built **without LTO or a profile**. All loops are closed. *Customers* and *even* were measured for 3 s, and the ten ledgers for 2.5 s:

```sh
export CONCLAVE=old/conclave BENCH=new/conclave EXPLAIN=1; W='--warmup 2s --duration 3s'
scripts/figures.py '--case customers' "s: $W" "p: $W --connections 64 --pipeline 128" "i: $W --form interactive --connections 64"
scripts/figures.py '--case even --accounts 200000' "i: $W --form interactive --connections 64"
W='--warmup 2s --duration 2500ms'
scripts/figures.py '--case banks --rising-keys --ledger workload/ledgers/tuning/cards.sql' \
    "s: $W --connections 1000" "p: $W --connections 16 --pipeline 256"
```

The history ran on ee0ab574, with both built **as releases**: LTO and the stored profile, which was recorded for 0.5.0 and so may favour it. Debug information was left out.
A copy of the script was changed to start the newer program for `bench`.

```sh
scripts/sustained.py old/conclave --history 40000000 --rate 150000 200000 --seconds 38 38 --period 38 --verify
```

In each round, of 135 to 215 s, the virtual processors together waited this many seconds for the host's:

| | 0.5.0 | new |
|---|---|---|
| young ledgers | 1; 3; 1 | 4; 7; **188** |
| history | 7; 3; 1 | 5; 1; 1 |

**The new program's third round of young ledgers was disturbed from start to end.** It is the lowest in every row below, so each new median is the worse of two quiet runs.

A cell has the three rounds in order: transfers a second, and p99 in ms. Ratios are of medians.

## The ten ledgers: single calls, 1,000 connections

| | 0.5.0 | c72db9b8 | ratio |
|---|---|---|---|
| `aliases` | 28,334 (104); 37,165 (43); 38,115 (34) | 132,217 (13); 131,973 (13); 92,303 (20) | 3.55 |
| `append-only` | 120,032 (12); 118,894 (12); 122,416 (12) | 118,654 (12); 116,912 (13); 90,650 (20) | 0.97 |
| `audited` | 273 (6,455); 288 (6,455); 293 (6,095) | 43,926 (29); 42,258 (31); 36,174 (35) | 147 |
| `cards` | 96,272 (15); 86,058 (18); 101,478 (15) | 125,638 (13); 122,123 (13); 116,979 (15) | 1.27 |
| `exchange` | 30,195 (41); 29,386 (42); 28,791 (42) | 83,628 (18); 81,844 (19); 66,473 (25) | 2.79 |
| `journal` | 1,288 (938); 1,026 (1,122); 1,726 (766) | 61,611 (22); 60,654 (21); 53,407 (26) | 47 |
| `limits` | 61,518 (22); 60,342 (22); 61,406 (22) | 127,463 (12); 121,506 (13); 96,486 (18) | 1.98 |
| `outbox` | 707 (4,112); 613 (4,293); 563 (4,227) | 86,093 (17); 84,776 (16); 73,822 (20) | 138 |
| `statement` | 34,340 (67); 39,108 (33); 38,015 (39) | 98,750 (15); 99,244 (15); 76,317 (21) | 2.60 |
| `tariffs` | 97,469 (14); 94,961 (16); 95,232 (15) | 148,759 (12); 155,925 (11); 133,408 (14) | 1.56 |

## The ten ledgers: 16 pipelines of 256

| | 0.5.0 | c72db9b8 | ratio |
|---|---|---|---|
| `aliases` | 41,890 (162); 44,500 (159); 42,800 (160) | 161,485 (35); 160,461 (35); 120,320 (47) | 3.75 |
| `append-only` | 127,898 (66); 130,150 (65); 132,608 (63) | 124,603 (54); 125,420 (56); 107,097 (66) | 0.96 |
| `audited` | 258 (17,039); 254 (17,564); 290 (17,039) | 43,408 (151); 40,041 (161); 36,536 (182) | 155 |
| `cards` | 106,430 (69); 98,556 (78); 113,920 (69) | 141,722 (45); 136,909 (67); 125,890 (54) | 1.29 |
| `exchange` | 33,572 (221); 34,733 (209); 32,834 (214) | 96,486 (86); 104,894 (63); 82,747 (82) | 2.87 |
| `journal` | 321 (11,665); 334 (12,517); 354 (11,797) | 65,006 (108); 64,020 (108); 55,709 (113) | 192 |
| `limits` | 71,689 (100); 69,141 (105); 71,952 (100) | 146,842 (38); 138,956 (37); 112,538 (51) | 1.94 |
| `outbox` | 413 (11,928); 374 (12,648); 399 (11,403) | 97,736 (63); 90,726 (66); 75,637 (78) | 227 |
| `statement` | 44,213 (158); 45,433 (154); 45,926 (152) | 122,769 (43); 119,808 (43); 94,413 (56) | 2.64 |
| `tariffs` | 113,286 (74); 116,382 (56); 114,422 (56) | 213,373 (31); 200,806 (30); 196,301 (29) | 1.75 |

## Our own ledger, young

| | 0.5.0 | c72db9b8 | ratio |
|---|---|---|---|
| *customers*, 3,000 single calls | 206,136 (46); 241,855 (24); 243,538 (22) | 237,862 (24); 222,361 (24); 219,677 (25) | 0.92 |
| *customers*, 64 pipelines of 128 | 436,385 (42); 425,174 (34); 430,549 (32) | 465,536 (36); 443,174 (35); 405,333 (34) | 1.03 |
| *customers*, statement by statement, 64 connections | 1,681 (313); 1,738 (291); 1,638 (326) | 3,855 (142); 3,184 (197); 2,663 (197) | 1.89 |
| *even* with 200,000 accounts, the same | 3,475 (24); 3,779 (22); 3,783 (22) | 11,095 (10); 10,994 (10); 5,905 (23) | 2.91 |

## *Customers* on a history of 40 million

| offered | | 0.5.0 | ee0ab574 |
|---|---|---|---|
| 150,000 | settled | 149,997; 149,979; 150,038 | 150,071; 149,980; 150,044 |
| | p50, ms | 6.8; 6.7; 6.2 | 6.5; 6.2; 6.2 |
| | p99, ms | 175; 148; 21.5 | 31.1; 23.7; 25.7 |
| | longest gap, ms | 237; 172; 72 | 37; 70; 63 |
| | bytes a payment | 3,170; 3,268; 3,159 | 2,070; 2,264; 2,083 |
| then 200,000 | settled | 186,707; 195,572; 186,177 | 200,004; 199,968; 199,629 |
| | p50, ms | 1,098; 264; 103 | 17.5; 7.3; 8.9 |
| | p99, ms | 2,851; 934; 2,900 | 494; 31.5; 264 |
| | longest gap, ms | 308; 29; 34 | 24; 27; 36 |
| | bytes a payment | 2,621; 2,573; 2,707 | 1,874; 1,862; 1,794 |
| | share of the time with p99 within 25 ms | 5%; 11%; 6% | 14%; 79%; 55% |
| | the load before both, s | 43; 39; 40 | 31; 31; 30 |

## What it shows

- **The rule that switches the queues at hot rows on works on 32 cores.** With single calls, 0.5.0 lost 34 to 131 runs in 100 commits. Nine ledgers now lose 0 to 12; `append-only` still loses 33 to 40.
  The four ledgers that were [slower in pipelines](ledgers-beside-0.5.0.md) no longer are.
- Flat out with single calls, nine ledgers kept p99 within 25 ms in both quiet rounds. `audited` did not. The collapses of `audited`, `journal` and `outbox` had been mended before these decisions.
- **`append-only` was slower in every pair:** by 1 and 2% singly, and 3 and 4% in pipelines, in the quiet ones.
- **The plain payment costs the hub a little more.** In the quiet rounds a commit of *customers* cost it 38 and 40 µs singly, against 38, 35 and 35, and 28 and 30 in pipelines, against 26, 26 and 25.
  The rate of single calls is 8% lower by medians, within 0.5.0's own range. The cause was not sought. Polling has not made whole payments much slower.
- On a history a payment writes about a third less. The log is still 54 to 58% of the time inside the instances, and the hub's queue 12 to 17%.
- Each of the new program's three clusters with a history logged once or a few times that a request had stood still, and 0.5.0's six or seven times. No payment to the new program waited more than 532 ms. Which requests those were is not known.

## What it does not show

- What each change gains by itself: all since 0.5.0 are timed together.
- A steady state on a history. The runs are short, and those at 150,000 lie in a cluster's first minute, whose bytes include its log's fillers.
- Whether more worker threads on the hub would help the ledgers. That was not tried.
- The ledgers in a release build, at an offered rate, on a history, or under faults; the held-back ledgers; PostgreSQL on the same day; differences of less than a tenth on *customers*.

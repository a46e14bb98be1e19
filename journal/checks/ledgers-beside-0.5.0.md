# The ten tuning ledgers beside 0.5.0

Release 0.5.0 (c9bf88b7) against 964033a5, called "now" below. No ledger collapses any more, and the plain payment is no slower.
Four ledgers are somewhat slower in pipelines.

## Method

An otherwise idle virtual machine of 32 cores, with 8 instances and 24 disks on its one device (ext4), and the default cache.
Both programs were built alike, without LTO or a profile. Each made its own cluster, and the newer bench was the client of both.
Old and new ran in turn, three times each. Every ledger had a fresh cluster, and the books were verified in all 66 clusters and all 20 runs of PostgreSQL.
All loops are closed, with 3 s of warm-up. The ledgers were measured for 3 s and *customers* for 4 s, in this order on one cluster:

```sh
export CONCLAVE=old/conclave BENCH=new/conclave EXPLAIN=1; W='--warmup 3s --duration 3s'
scripts/figures.py '--case banks --rising-keys --ledger workload/ledgers/tuning/cards.sql' \
    "s: $W --connections 1000" "p: $W --connections 16 --pipeline 256"
W='--warmup 3s --duration 4s'
scripts/figures.py '--case customers' "s: $W" "i: $W --form interactive --connections 64" "p: $W --connections 64 --pipeline 128"
```

The host had other tenants. In each round of 216 to 289 s, the virtual processors together waited this long for the host's:

| | first | second | third |
|---|---|---|---|
| 0.5.0 | **160 s** | 9 s | 4 s |
| now | **34 s** | 2 s | **118 s** |

**The three rounds in bold were disturbed,** and it is not known which of their runs bore it. Only the second pair is quiet on both sides.

A cell has the three rounds in order: transfers a second, and p99 in ms. Ratios are of medians. PostgreSQL's rate is the better of its two.

## Single calls, 1,000 connections

| ledger | 0.5.0 | now | now ÷ 0.5.0 | now ÷ PostgreSQL |
|---|---|---|---|---|
| `aliases` | 29,815 (43); 38,403 (33); 35,508 (35) | 43,214 (29); 48,522 (26); 50,111 (26) | 1.37 | 10.1 |
| `append-only` | 100,754 (16); 122,837 (12); 118,456 (13) | 103,605 (15); 120,674 (12); 122,817 (12) | 1.02 | 21.7 |
| `audited` | 152 (7,897); 280 (7,111); 307 (6,521) | 34,595 (37); 39,300 (33); 41,836 (31) | 140 | 8.9 |
| `cards` | 80,176 (18); 94,052 (15); 89,806 (16) | 79,339 (19); 85,514 (17); 93,266 (15) | 0.95 | 20.0 |
| `exchange` | 23,770 (50); 30,616 (40); 28,179 (48) | 38,444 (33); 46,357 (28); 45,110 (28) | 1.60 | 10.3 |
| `journal` | 2,274 (643); 1,682 (758); 2,553 (541) | 23,760 (50); 29,561 (42); 25,167 (49) | 11 | 5.4 |
| `limits` | 58,808 (23); 52,516 (25); 55,197 (24) | 56,892 (24); 60,678 (22); 56,736 (23) | 1.03 | 9.3 |
| `outbox` | 504 (5,014); 478 (5,079); 555 (4,882) | 66,890 (21); 78,813 (18); 78,862 (19) | 156 | 17.8 |
| `statement` | 32,351 (38); 38,556 (33); 38,047 (32) | 36,975 (34); 43,709 (29); 39,288 (32) | 1.03 | 7.3 |
| `tariffs` | 87,910 (16); 93,208 (15); 95,747 (15) | 84,814 (17); 92,062 (16); 89,643 (17) | 0.96 | 13.7 |

## 16 pipelines of 256

| ledger | 0.5.0 | now | now ÷ 0.5.0 | now ÷ PostgreSQL |
|---|---|---|---|---|
| `aliases` | 34,878 (195); 43,813 (157); 42,272 (164) | 45,520 (254); 53,724 (195); 49,588 (191) | 1.17 | 10.4 |
| `append-only` | 106,357 (90); 125,013 (68); 117,068 (81) | 110,236 (71); 129,829 (53); 127,403 (55) | 1.09 | 22.9 |
| `audited` | 203 (19,661); 238 (20,316); 244 (18,219) | 35,203 (210); 35,952 (208); 39,035 (192) | 151 | 8.1 |
| `cards` | 92,744 (85); 107,090 (77); 101,417 (73) | 75,942 (122); 84,090 (97); 93,655 (88) | 0.83 | 19.6 |
| `exchange` | 27,836 (277); 34,722 (210); 32,339 (214) | 36,317 (358); 46,579 (254); 45,820 (274) | 1.42 | 10.5 |
| `journal` | 281 (13,566); 378 (11,600); 338 (11,731) | 26,226 (332); 27,425 (303); 23,388 (340) | 78 | 5.6 |
| `limits` | 64,370 (115); 60,817 (127); 61,020 (114) | 52,248 (195); 60,026 (151); 58,491 (161) | 0.96 | 9.5 |
| `outbox` | 353 (12,714); 339 (13,894); 283 (13,304) | 72,464 (117); 78,280 (104); 79,106 (102) | 231 | 17.7 |
| `statement` | 37,059 (193); 44,517 (160); 44,745 (158) | 36,903 (289); 42,632 (227); 35,765 (303) | 0.83 | 6.9 |
| `tariffs` | 92,628 (86); 113,091 (57); 112,103 (67) | 88,007 (99); 103,408 (77); 101,243 (76) | 0.90 | 15.4 |

## PostgreSQL 15

One run each, from `scripts/postgres.sh`, with single calls. `audited`, `outbox`, `limits` and `aliases` fell into disturbed rounds.

| ledger | 8 connections | 32 connections |
|---|---|---|
| `aliases` | 4,787 | 1,576 |
| `append-only` | 5,524 | 5,559 |
| `audited` | 4,426 | 4,017 |
| `cards` | 4,281 | 4,212 |
| `exchange` | 4,370 | 3,642 |
| `journal` | 4,704 | 3,941 |
| `limits` | 6,131 | 4,803 |
| `outbox` | 4,433 | 3,947 |
| `statement` | 5,382 | 4,154 |
| `tariffs` | 6,557 | 5,311 |

## Young *customers*

| | 0.5.0 | now | now ÷ 0.5.0 |
|---|---|---|---|
| single calls, 3,000 connections | 194,655 (43); 226,242 (24); 217,502 (25) | 173,801 (31); 229,938 (23); 223,290 (24) | 1.03 |
| 64 pipelines of 128 | 261,653 (73); 378,720 (37); 388,147 (38) | 435,390 (34); 452,650 (31); 263,104 (65) | 1.15 |
| statement by statement, 64 connections | 1,053 (528); 1,867 (264); 1,934 (258) | 2,412 (216); 2,974 (181); 2,500 (197) | 1.34 |

With single calls, a commit cost the busiest instance 39, 39 and 38 µs in 0.5.0, and costs 43, 38 and 39 now.

## What it shows

- `audited`, `outbox` and `limits` do not collapse. Their worst single runs settled 34,595, 66,890 and 56,736 a second.
  In 0.5.0 it was `audited`, `outbox` and `journal` that collapsed. `aliases` and `exchange` have gained too.
- The plain payment, sent singly, is as fast as in 0.5.0. In pipelines it was faster in two pairs, and a third slower in the last, whose new side was disturbed.
- In pipelines, `cards`, `limits`, `statement` and `tariffs` were slower in every pair: in the quiet one by 21%, 1%, 4% and 9%.
  Only the ranges of `limits` are apart. On those four, and on `aliases` and `exchange`, p99 in pipelines was higher in every pair.
  A commit cost the busiest instance less on all four, so more waiting is likelier than more work. The cause was not sought.
- Singly, `tariffs` was 1 to 6% slower in every pair.
- Pipelines give these ledgers little or nothing over single calls.

## What it does not show

- The rate at a p99 of 25 ms. These runs are flat out. Singly, only `append-only`, `cards`, `limits`, `outbox` and `tariffs` kept within it.
- A collapse that is rare, or takes more than 6 s to begin; a long history; faults; the held-back ledgers; the speed of a release build.
- Small differences. Most ranges are 10 to 20% wide.
- PostgreSQL's very best: it ran once, with two numbers of connections and no pipelines. Its commits wait for this device, so the ratios belong to this machine.
- An exact rate for the collapsed runs of 0.5.0, many of whose waits were longer than the run.

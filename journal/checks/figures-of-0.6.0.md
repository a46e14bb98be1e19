# The figures of 0.6.0

What [docs/performance.md](../../docs/performance.md) rests on: a53b4fda against release 0.5.0 (c9bf88b7) and PostgreSQL 15.18. No run was repeated or left out.
Pipelines, open transactions and the waits at high rates are clearly better. Single calls flat out and batches are not. **Every target for the highest rate is missed, and so is the p99 on a history.**

## Method

One virtual machine of 32 cores (AMD EPYC) and 128 GiB, with one device. Each program was a release build with LTO and its own stored profile, without debug information.
The newer bench was the client of all. The fixes after a53b4fda were not timed. During the builds, 60 GiB of memory were touched once, so that no run would pay for the host's first mapping of them.

The order was 0.5.0, the new program and PostgreSQL; then the ten minutes; then two more such rounds; and last 0.1.0. The books verified in all 14 clusters and on all three PostgreSQL servers.
In each round the virtual processors together waited this many seconds for the host's. Those in bold count as disturbed, and it is not known which of their runs bore it.

| | a round's length, s | first | second | third |
|---|---|---|---|---|
| 0.5.0 | 121 to 128 | 21 | 1 | **275** |
| a53b4fda | 117 to 121 | 2 | 21 | **60** |
| PostgreSQL | 73 to 77 | 1 | **54** | 0 |
| the ten minutes, with loading and verifying | 744 | **273** | | |
| 0.1.0 | 64 | 0 | | |

## A young ledger

```sh
export CONCLAVE=old/conclave BENCH=new/conclave; D='--warmup 2s --duration'; P='--connections 64 --pipeline'
scripts/figures.py '--case customers' '40k: --rate 40000 --warmup 6s --duration 8s' \
    "mix: --rate 40000 --full-mix --bursts 3 --drift 50000 $D 8s" "i64: --form interactive --connections 64 $D 5s" \
    "flat: $D 10s" "200k: --rate 200000 $D 10s" "p300k: --rate 300000 $P 1000 $D 7s" "pflat: $P 128 $D 7s" "KILL: --rate 40000 $D 8s"
scripts/figures.py '--case banks' 'batch: --batch 100 --connections 64 --warmup 3s --duration 5s'
```

PostgreSQL came from `scripts/postgres.sh`, with no standby. Each fresh server was loaded with *customers*, and `conclave bench --url` then ran in the order below, flat out.
`c` is single calls, `p` pipelines of 128 and `i` `--form interactive`, with the number of connections. Each ran for 5 s, but `p16` and `i32` for 4. The first had 4 s of warm-up, and the others 1 s.

A cell has the transfers settled a second, and p50/p99/longest in ms. `s=` is the longest wait of a survivor's client.

```text
c9bf88b7   first                         second                        third
40k        39973 4.2/7.4/11              40007 4.4/7.7/12              40037 4.9/8.9/15
mix        39969 7.9/23.2/40             40030 7.3/54.5/71             39960 33.3/90.6/114
i64        1813 9.7/274.4/299            1975 9.5/251.9/287            1232 13.3/458.8/582
flat       219843 13.2/24.8/41           256380 11.3/21.2/43           134849 21.4/44.0/68
200k       200580 20.1/105.0/123         200192 7.6/51.2/76            160736 1433.6/2670.6/2720
p300k      300355 154.6/1433.6/1614      280486 54.0/565.2/1343        261715 51.5/1253.4/2802
pflat      207544 32.8/113.2/138         263658 23.6/130.6/586         152025 41.2/245.8/518
KILL       40008 5.5/225.3/367 s=366     40015 5.5/213.0/356 s=355     40036 8.9/362.5/485 s=478
batch      76940 84.5/100.4/106          83640 78.3/91.1/96            62040 104.4/116.2/120

a53b4fda   first                         second                        third
40k        39888 3.9/7.0/11              40099 3.9/6.9/11              40030 4.4/8.0/13
mix        40041 8.0/33.5/66             40022 8.2/36.1/58             39906 12.4/79.9/101
i64        4576 3.4/120.8/138            4233 3.5/128.0/150            3880 3.9/144.4/178
flat       258229 11.1/22.1/42           243313 11.9/23.4/45           214930 13.4/26.1/47
200k       200036 6.9/18.2/36            200124 8.3/24.4/40            199709 13.9/57.6/86
p300k      299923 12.6/32.4/103          299918 15.4/36.1/120          299927 20.0/43.3/65
pflat      326337 24.3/54.5/75           390320 20.2/42.8/151          321325 22.5/88.6/614
KILL       40113 6.9/131.1/291 s=289     40051 5.9/99.8/240 s=240      40017 6.1/144.4/287 s=285
batch      93980 69.6/81.9/88            75200 86.5/101.4/106          68120 96.3/111.6/118

PostgreSQL first                         second                        third
c16        10304 1.1/10.1/36             8599 1.3/12.6/39              10133 1.1/10.7/44
c8         9306 0.8/2.2/6                6930 1.1/3.0/7                7486 1.0/2.8/8
c32        9324 1.2/42.5/169             7327 1.5/53.0/171             8457 1.3/46.6/136
c64        9270 1.3/97.8/344             6975 1.7/141.3/582            9515 1.3/98.3/500
p16        11599 175.1/239.6/276         7508 268.3/395.3/453          11551 176.1/240.6/289
i16        6975 1.9/10.4/45              3764 3.2/22.9/65              7432 1.8/10.1/41
i32        6553 2.0/56.6/189             3468 3.7/111.6/297            7353 1.8/50.2/153
i64        6302 2.2/162.8/516            3593 3.5/260.1/1368           7318 1.9/133.1/573

20d960cc   once, in this order; its pipelines ran for 5 s
40k        40090 5.2/9.6/16
flat       170186 17.4/28.9/47
i64        2914 6.2/175.1/196
pflat      18429 481.3/520.2/528
```

In its third round at 200,000, release 0.5.0 never sent 322,052 transfers.

- **The medians flatter the new program,** since 0.5.0 had the worst disturbance. In each one's quietest round, single calls flat out were equal, at 256,000 and 258,000. Batches were 84,000 and 94,000, and pipelines 264,000 and 326,000.
- The pipelines began on some 6 to 9 million transfers, with runs three to six layers deep. On a fresher ledger, for 3 s, [both programs had settled over 400,000](hot-rows-and-a-history-beside-0.5.0.md#our-own-ledger-young).
- A wrong guess: that pipelines would keep 25 ms at 300,000. No lower rate was tried, so no rate in pipelines is known to keep it.
- The bursts missed 25 ms in all three rounds, the quiet one too. [One earlier run](held-back-ledgers.md#after-the-fixes), without `--drift`, had kept it.

## Ten minutes on a history

```sh
scripts/sustained.py new/conclave --history 100000000 --rate 100000 150000 --seconds 20 600 --period 10 --verify
```

That script gives each instance a cache of 4 GiB. Loading took 56 s. Nothing was throttled and nobody was evicted. Instances logged four times that a request stood still, waiting for `other`; those were not traced.

| offered | settled | p50, p99, p99.9, longest in ms | longest gap | over 25 ms | quarter-seconds with p99 within 25 ms | a payment |
|---|---|---|---|---|---|---|
| 100,000 | 99,958 | 5.6, 10.6, 13.3, 27 | 5 ms | 12 of 1,999,154 | all | 136 µs; 2,401 bytes |
| 150,000 | 150,004 | 8.3, 487, 664, 741 | 92 ms | 8,277,953 of 90,002,255 | 72% | 147 µs; 1,856 bytes |

At 150,000 a payment spent 6.7 ms inside the instances: 61% for the log, 15% in forwarding, 12% in the hub's queue and 9% waiting for a processor. The machine used 22 cores, and runs lay 4 to 9 deep.

The chart shows these cells, which come from the bench's `timeline`. A row is a minute. A cell is 5 s: thousands a second, and the worst p99 of its quarter-seconds.

```text
0  150,24   150,16   150,40   150,27   150,22   149,29   150,38   150,31   150,33   150,35   149,67   151,64
1  150,38   150,74   150,61   150,76   151,26   150,50   150,37   150,29   150,45   150,23   150,29   150,40
2  150,32   150,27   150,39   150,39   150,30   150,29   150,22   150,26   150,34   150,50   150,31   150,38
3  150,27   150,25   150,34   150,39   150,31   150,31   150,23   150,27   150,43   149,64   151,51   150,202
4  150,30   149,38   150,34   150,34   150,115  149,103  151,338  150,27   150,46   150,41   150,30   150,37
5  146,218  154,178  150,49   150,30   150,42   150,30   150,32   150,32   150,46   150,50   150,46   150,77
6  150,35   150,35   150,28   150,88   150,30   151,31   150,33   150,31   150,28   150,22   150,27   150,29
7  150,31   150,57   150,41   143,257  143,618  150,725  164,651  150,75   150,72   148,170  141,438  162,451
8  150,37   150,27   150,50   150,39   150,28   150,25   150,35   150,26   150,37   150,28   150,35   150,33
9  150,27   150,31   150,36   150,39   150,60   150,51   150,31   150,118  151,45   150,34   150,29   150,24
```

The worst spell, from 435 to 480 s, had the device at 0.4 to 0.8 ms a request, against 0.2 or 0.3 in calm periods, and runs 7 to 9 deep. That fits [1170](../decisions/1170-what-makes-the-bad-seconds-on-a-history.md), but proves nothing:
the device was as slow from 50 to 90 s with p99s under 80 ms, and the host's share of that spell is not known.

## Not run

A history in turn with 0.5.0, or on PostgreSQL; PostgreSQL with a synchronous standby, in batches, or at an offered rate; Conclave's open transactions over fewer than 64 connections; *even*; any run of a minute on the young ledger.

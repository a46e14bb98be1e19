# The figures of earlier versions

This was the page on performance until the figures of [193](193-eight-hundred-million.md) and [223](223-the-whole-scorecard.md) replaced it. It is kept as it was.

The measure and the three cases are defined in [workload/](../../workload), and the figures in [bench.md](../../docs/bench.md).

## With runs and without, on cached data

`conclave-scorecard --cases even,full-mix,hub-killed`, on one 32-core machine at 40,000 a second for 60 s, old and new in turn. The books verified.
**Where the data fits the cache nothing was gained, and the full mix costs more.** Why is not known.

| | bd4fd95, without | 904bf8b, with |
|---|---|---|
| *even*: p99, ms | 9.9; 8.7; 7.9 | 10.7; 9.5; 13.1 |
| *even*: KB of disk traffic for each transfer | 2.4 | 2.8 |
| the full mix in threefold bursts: p99, ms | 146; 160; 247 | 295; 249; 184 |
| the same: the hub's µs for each transfer | 112; 112; 123 | 147; 149; 139 |
| the hub is killed: longest wait, ms | 218; 211; 203 | 191; 174; 245 |

## On one 32-core machine

AMD EPYC virtual machines that ran nothing else, with the bench on them too: 8 instances, 24 mirrored disks,
3,000 connections, durable commits, no TLS and no history. Caches were 8 GiB unless another size is named. The
code is 1454f18, from before there were runs. The books verified after every run, except where a note says otherwise.

### The highest rate within p99 25 ms

Three searches of each, old and new in turn on one machine, in the order in which they ran. **Each rate was held for
only 3 s,** on a fresh ledger, and a search takes its first miss as final.

| transfers/s | even | customers | banks |
|---|---|---|---|
| **this version** | 168,750; 156,250; **162,500** | 150,000; 200,000; **168,750** | 181,250; **175,000**; 168,750 |
| df4a72d, before journals 84 to 87 | 162,500; 150,000; 175,000 | 156,250 three times | 96,875; 96,875; 137,500 (a) |
| PostgreSQL 15, 32 connections (b) | 20,000 | 7,750 | 5,000 |
| PostgreSQL's best on record (b) | 38,000 | 12,000 | 5,250 |
| the median, against that best | 4.3 times | 14 times | 33 times |
| the baseline, b52e9f8, offered 40,000 (c) | not run | did not end in 35 s | 380, with p99 4.0 s |

![p99 against rate](../charts/one-machine.svg)

Only *banks* has clearly gained on df4a72d. In the other two cases the difference is within the spread.

(a) The first two stumbled at 100,000 on the fresh ledger, and so tried nothing higher.

(b) One search, 2 s for each rate, on another such machine. The best on record is from the workload's
reference and earlier searches, with 16 to 64 connections.

(c) Both at once, on that other machine. With a gentle start it reaches 15,000 to 38,000 ([journal 80](80-baseline.md)).

### 40,000 a second for 10 minutes

**Two clusters ran at once** on one machine, the first two rows together and then the last two. The code is
3d04511, give or take that minute's other commits. Nobody was evicted, and the hubs grew to between 3.2 and 4.2 GiB.

| | p50 | p99 | p99.9 | longest | checkpoints |
|---|---|---|---|---|---|
| *even* | 3.6 ms | 10.9 ms | 31 ms | 214 ms | 10 |
| *banks* | 3.6 ms | 11.5 ms | 32 ms | 219 ms | 8 |
| *customers* | 4.6 ms | 13.9 ms | 21 ms | 47 ms | 9 |
| *customers*, full mix (reads: p99 13.5 ms; 125 reports) | 4.6 ms | 15.5 ms | 40 ms | 89 ms | 9 |

### Other traffic and other ledgers

One run each, of 3 s unless it says otherwise. "Closed" means that every connection sends as fast as it is answered.

| | transfers/s | p99 |
|---|---|---|
| *customers*, 1 GiB, 25 s | 120,000 | 10.7 ms |
| *banks*, closed: procedure; pipeline; one message | 181,000; 180,000; 171,000 | 24; 26; 26 ms |
| *banks*, offered 540,000: nobody evicted, 751 MiB at most (d) | 186,000 | |
| *banks*, each second's arrivals within a third of it | 40,000 | 22.1 ms |
| *customers* on a million accounts of the [ledgers](../../workload/ledgers) *uuid*; *text*; *serial*; *wide* | 40,000 | 7.5; 8.4; 10.7; 8.4 ms |

(d) The books verified after the next run, but this one's acknowledgements were not looked for.

With the real pgbench, interactive, in a closed loop (3d04511, one run of 4 to 17 s each):

| transactions/s | banks | customers | even | pgbench's own |
|---|---|---|---|---|
| Conclave, 3,000 connections | 1,560 | 4,047 | 40,650 | 39,437 |
| PostgreSQL, 3,000 | 78 | 1,457 | 10,251 | 6,314 |
| PostgreSQL, 32 | 3,505 | 7,111 | 13,812 | 13,130 |

### What a transfer costs

| | *even*, 10 minutes | *banks*, 10 minutes | *customers* at 120,000 | *banks* at 181,000 |
|---|---|---|---|---|
| processor: the hub | 74 µs | 73 µs | 55 µs | 65 µs |
| the seven other instances | 86 µs | 82 µs | 55 µs | 40 µs |
| the disk servers | 18 µs | 18 µs | 7 µs | 5 µs |
| the bench | 28 µs | 29 µs | 21 µs | 17 µs |
| network, clients included | not separable | not separable | 1,613 bytes | 940 bytes |
| disk writes, all copies | 0.080, 2,709 bytes | 0.112, 1,426 bytes | 0.026, 1,690 bytes | 0.016, 1,195 bytes |

Every transfer runs on the hub here, and no page is read from disk. In *even* and *customers* the limit is the hub's
twelve threads, and near it the wait for the log on the one device. In *banks* it is the busiest rows: conflicts cost
0.45 extra runs for each transfer ([journal 84](84-latch-convoys.md)).

### Misses

- **200,000 a second does not hold, and a transfer still costs the hub 50 to 65 µs** ([journal 170](170-a-stack-of-freed-blocks.md)).
- **The highest rates do not last.** Held for 60 s, bd4fd95 kept *customers* within 25 ms only at 130,000 with caches of 8 GiB, and at
  90,000 with the default of 1 GiB; *banks* missed at 175,000. On earlier code, *even* at 150,000
  for 30 s had p99 15 ms, 32 ms and 1.4 s in three runs with different tuning, the last two on a disturbed host; and on a
  slower machine neither *even* at 160,000 nor *banks* at 150,000 was kept up. Those books were not checked.
- **Data that outgrows the hub's cache misses 25 ms.** At 40,000 a second *customers* had p99 28 ms with caches of
  384 MiB, and *even* at 80,000 fell behind while its work was spread ([journal 87](87-sharing-one-machine.md)).
  No 10-minute run had the default cache of 1 GiB.
- The first second on a fresh ledger has a p99 of 60 to 450 ms ([journal 86](86-a-sudden-start.md)).
- A moving set of popular accounts was run once, at 100,000 a second on that slower machine, and had p99 159 ms.
- PostgreSQL and the baseline were not run alternately with this version.

### Commands

```sh
cargo build --release
export UP_FLAGS="--instances 8 --disks 24 --cache 8GiB"
scripts/compare.sh conclave --case banks --search --rate 100000 --warmup 1s --duration 3s
scripts/compare.sh conclave --case customers --rate 40000 --duration 600s --full-mix
scripts/compare.sh conclave --ledger workload/ledgers/uuid.sql --accounts 1000000 --rate 40000
PG_CONNECTIONS=32 scripts/compare.sh postgres --case banks --search --rate 4000 --warmup 1s --duration 2s
scripts/interactive.sh conclave
scripts/cost.py DIR --case even --rate 40000 --warmup 1s --duration 3s    # on a loaded cluster
```

## On real machines

Eight instances with 8 cores each, 24 disk servers with 2 cores each, and one or two 8-core clients: virtual
machines about 1.2 ms apart, whose network runs through tunnels that use their own cores. Speeds vary between
runs and between machines. There were 3,000 connections, and no TLS unless it is named. **Every figure is one
run,** and neither the baseline nor PostgreSQL was run here. One client cannot offer more than about 100,000
a second; with two, the books were verified afterwards but not matched against the acknowledgements.

### With the data cached

Caches of 16 GiB, commit a862dd9 unless another is named. The books verified after each case.

| transfers/s, and p99 | even | customers | banks |
|---|---|---|---|
| offered 40,000, for 15 s | 9.8 ms | 16.3 ms, in the full mix | 11.3 ms |
| the same on seven instances, 12 s | | 9.7 ms | |
| the same with TLS, 10 s (b892ba8) | | 11.1 ms | |
| the same for 30 minutes (de40ba4) | | **29.6 ms**; p99.9 477 ms | |
| offered 120,000 | 21.4 ms (8 s) | 161 ms (60 s) | 363 ms (8 s) |
| closed loop, 6 s | 200,000 | 169,000 with TLS | 143,000 |
| offered 480,000, for 6 s | | 207,000 | |

In those 30 minutes the median was 6.2 ms, but 89 of the seconds had a p99 over 25 ms, many of them just over 200 ms. Their cause
is only partly known ([journal 131](131-stalls-with-no-fault.md)).

**Later code was measured only on slower machines,** 2 to 4 ms apart and shared with other work, and only on *customers*:

- **30 minutes at 40,000 a second (b885d85): p50 19 ms, p99 60 ms,** p99.9 157 ms. All 72,201,112 transfers were settled and verified, and nobody
  was evicted. The hub's machine was the slow one: when looked at, its heartbeats took 10 ms and the others' 2.
- With TLS, alternating with df4a72d on the same machines, p99 in five runs of 10 to 18 s was as below. Two more runs of db2e83c overlapped by
  mistake, and had 254 and 118 ms. So it was worse for the first half minute, and no different in the one clean run after that. The likely cause is the standby
  fetching its pages, but that was not tested.

  | p99, ms | first | second | third | fourth | fifth |
  |---|---|---|---|---|---|
  | df4a72d | 19.5 | 24.3 | 21.1 | 23.0 | |
  | db2e83c | **31.2** | **109.6** | | | 23.7 |

| instances | 1 | 2 | 4 | 7 | 8 | 16 |
|---|---|---|---|---|---|---|
| *even*, cached, closed loop | 130,000 | 176,000 | 168,000 | 218,000 | 200,000 | 172,000 |

Cached work runs on the hub, so more instances only take the clients off it.

### With more data than cache

47675e3, TLS, caches of 1 GiB, four client machines, 2.5 million accounts and 100 million past transfers in three layers of runs (8 GiB). *customers* at 40,000
a second. The machines were 2 to 4 ms apart. The books verified afterwards, and were not matched against the acknowledgements.

| | p50 | p99 | p99.9 | longest | I/Os a transfer, all copies | bytes |
|---|---|---|---|---|---|---|
| for 60 s | 12 ms | **37 ms** | 61 ms | 142 ms | 0.15 | 6,700 |
| the full mix, with as many reads again, for 60 s | 21 ms | **270 to 557 ms,** by client | 383 to 602 ms | 684 ms | 0.52 | 6,500 |
| the hub is killed, in 25 s | 11 ms | 217 to 242 ms | 340 ms | 408 ms | | |

A transfer is stored in 84 bytes, before mirroring, and compaction had no debt at the end. Loading took 7 minutes ([journal 149](149-flushes-beside-payments.md)).
Before there were runs, a transfer on such a history cost nine I/Os and 37 KB, and 40,000 a second were not settled ([journal 68](68-ten-times-the-caches.md)).
One machine's figures, and other ledgers, are in [journal 178](178-runs-under-other-tables.md).

### Failures at 40,000 a second

![rate and latency through five failures](../charts/failures-at-peak.svg)

*customers*, cached, commit 9f20bf4. The books verified, and only the failed instances' own clients had to
send anything again.

| at | fault | longest wait | p99 back under 25 ms after |
|---|---|---|---|
| 16 s | the hub, which is also the control node, is killed | 1.4 s | 3 s |
| 41 s | the next hub is paused for 15 s | 3.05 s | 6 s |
| 68 s | the control node is killed | 0.16 s | 1 s |
| 86 s | a disk is paused for 8 s (no redo was going to it) | none | |
| 106 s | a vote disk is killed | 0.25 s | 1 s |

Those figures are from before the hub had a standby; the newest is [above](#with-more-data-than-cache). With 650 MB of redo and 18 disks, at 917749e, one run each:

| longest wait, *customers* | with it | without it |
|---|---|---|
| the hub is killed | 0.51 s | 2.41 s |
| the hub is paused | 2.57 s | 4.75 s |

A later run (db2e83c, TLS, 24 disks on 8 hosts) was worse. The books verified.

![rate and latency through three failures, with TLS](../charts/failures-with-tls.svg)

| at | fault | longest wait |
|---|---|---|
| 15 s | the hub is killed; traffic had only just resumed, and 583 MB of redo were read | **2.15 s** |
| 26 s | it rejoins, and its 375 clients log in again | **0.97 s** |
| 75 s | the next hub is paused for 12 s | 3.65 s |
| 88 s | it rejoins, amid the backlog | 1.8 s |
| 101 s | a vote disk is killed | 0.14 s |

p99 was 21 to 35 ms before the kill, and mostly 40 to 130 ms from 7 s after it to the end: **it never came back under 25 ms.** Whether that,
and the stalls at a rejoin, come from the code, the bench or the machines is not known.

Restarting all eight in turn had longest waits of 244 ms (*even*), 453 ms (*banks*, then without a standby), and 385 and 565 ms
(*customers*), against an aim of 250 ms. See journal [25](25-draining.md) and [49](49-the-understudy.md).

### What grows with the data

At b885d85, before there were runs, with caches of 512 MiB, one instance was killed under load and started again 5 s later.

| data | it starts in | redo read in the recovery | pages open after | most memory of any instance |
|---|---|---|---|---|
| 0.55 GiB | 0.13 s | 348 MB | 1.4 s | 714 MiB; the caches were not full |
| 3.5 GiB, while it was being loaded | 0.16 s | 688 MB | 2.0 s | 921 MiB |
| 45.5 GiB | 0.55 s, in a backlog; 0.11 to 0.15 s when idle | 742 MB | 1.7 s | **1,048 MiB** |

Recovery follows the redo, which is kept near 1 GiB whatever the data. Loading 41 GiB took 281 s for *even* and 563 s for *customers*, and 975 MiB at most
([journal 53](53-loading-in-parallel.md)). The most ever seen was **1,080 MiB**, on an overloaded hub: 568 MiB beyond its cache. The storage
manager alone was tested with 12 TB of sparse files.

**12 TB, by extrapolation only,** from a thousandth of that. It is some 140 billion transfers, whose filters would take about 1.1 bytes a key, or 150 GB for `transfers` alone, on *each*
instance. Where they do not fit, a new key costs up to one read for each layer, and there would be about seven. So expect from under one to seven reads a transfer, according to the cache.

### Misses

- Both 30-minute runs missed p99 25 ms: 29.6 ms, and 60 ms on the latest code and slower machines.
- The latest code was not run at 120,000 a second on real machines.
- **On a history, *customers* misses 25 ms, and the full mix by far.** Why the full mix does is not known. *even* and *banks*, 800 million transfers and 30 minutes were not run.
- One slow instance slows all, until it is five times worse than the others and is evicted.
- **Memory passed the cache by 740 to 1,020 MiB** at its peak, after that load and those runs, against a bound of 512.

### Commands

```sh
conclave init --instances 8 --disks 24 --disk-size 7GiB --cache 16GiB --tls off --instance-hosts … --disk-hosts …
conclave bench --case customers --rate 40000 --duration 1800s --chart rate.svg              # one client
conclave bench --case even --steps run --connections 1500 --rate 60000 --start-at TIME      # each of two
conclave bench --case customers --accounts 2500000 --history 100000000 --steps load         # with --cache 1GiB and TLS
conclave bench --case customers --steps run --connections 750 --rate 10000 --duration 60s --start-at TIME   # each of four
conclave bench --case customers --steps verify
```

## Interactive transactions

The design is in [journal 67](67-interactive-transactions.md). The real pgbench, in prepared mode and a
closed loop, on three **8-core** virtual machines, each of which ran everything: 8 instances, 6 disks and the
clients. Each cell has one run from each machine, of about 10 s (PostgreSQL: 4 to 6 s), during the development
of this design. The books verified. Runs this short flatter every contended figure.

| transactions/s | Conclave, 3,000 connections | PostgreSQL 15, 3,000 (a) | PostgreSQL, the better of 16 and 64 | Conclave before (third machine) |
|---|---|---|---|---|
| *banks* | 1,245; 2,118; 2,307 | none; 144; 668 | 2,607; 3,965; 3,302 | 422 |
| *customers* | 1,813; 3,474; 2,884 | none; 1,206; 1,090 | 4,808; 7,222; 7,017 | 736 |
| *even* | 6,023; 13,319; 9,233 (b) | none; 4,413; 3,110 | 8,229; 10,566; 10,091 | 1,924 |
| pgbench's own, scale 100 | 6,949; 12,326; 11,660 | none; 2,820; 1,221 | 8,229; 11,972; 8,848 | 6,316 |

(a) On the first machine it did not get all its connections going within the run.

(b) One transaction failed with 40001, as did one in *customers* in extended mode.

In the same order, extended mode gave 1,049, 1,571, 4,990 and 5,947 on the first machine, and simple mode 2,015,
3,348, 12,486 and 7,878 on the second.

Between four such machines (two for the instances, one for the disks or PostgreSQL, one for `conclave bench`),
with at most a million accounts, one run of 8 s each (4 s with few connections). The books verified.

| transfers/s | Conclave, 3,000 connections | PostgreSQL, 3,000 | PostgreSQL, few connections |
|---|---|---|---|
| *banks* | 185 | 164 | 471 (64) |
| *customers* | **674** | 765 | 1,083 (64) |
| *even* | 11,499 | not measured | 4,740 (64); 9,048 (400) |

The other forms, with pgbench on a fourth such machine, are all within a third of the procedure:

| *banks*; *customers* | prepared | extended | simple |
|---|---|---|---|
| `settle.pgbench` | 56,819; 52,131 | 48,260; 50,247 | 50,412; 49,534 |
| `settle-pipeline.pgbench` | 43,930; 43,940 | 45,067; 41,996 | pgbench has none |

### Misses

- ***banks* and *customers* reach about half of PostgreSQL's best,** and waits for a hot row last seconds.
- **Between machines *customers* was slower than PostgreSQL at 3,000 connections,** and its p99 was 37 s against 19 s.
- sysbench's `oltp_read_write`, which reads without locking, retried more transactions after 40001 than it committed
  (64 threads, its default skew). That was before [journal 171](171-deferred-places.md).

### Commands

```sh
UP_FLAGS="--instances 8 --disks 6" MODES="prepared extended simple" scripts/interactive.sh conclave
CONNECTIONS="16 64 3000" scripts/interactive.sh postgres
```

# The figures of 0.1.0

The manual showed these figures until 0.6.0. **They are of release 0.1.0, and have not been repeated,** although logs, locks and the path of a payment have changed.
Each is one run, after which the books verified. Figures that missed their target are in bold.

## On separate machines, with 800 million past transfers

Instances of 8 cores with caches of 1 GiB, TLS, and virtual machines 1 to 3 ms apart. The ledger is 64 GiB, or 86 bytes a transfer.

| 40,000 a second | p50 | p99 | p99.9 | longest | disk operations a transfer |
|---|---|---|---|---|---|
| *customers* in the full mix, for 30 minutes | 10 ms | 20 ms | 34 ms | **510 ms** | 0.90, and 9 KB |
| *even*, for 60 s, soon after a start | 12 ms | **30 ms** | 60 ms | 114 ms | 0.75, and 7 KB |

![rate and latency over those 30 minutes](thirty-minutes.svg)

An account's last ten entries cost 2.2 reads.

| *even* at 40,000 a second | longest wait of a surviving instance's client |
|---|---|
| the hub is killed | 0.34 to 0.47 s |
| the next hub is killed 10 s later | **1.1 to 3.1 s** |
| the hub is paused | 1.0 to 1.6 s |
| an instance rejoins | **0.1 to 0.3 s** |
| all are restarted in turn | **0.28 s** |

After a failure, p99 is often not back under 25 ms within 5 s.

## Operations under load

Measured on separate virtual machines, whose network is slow and uneven: 4 instances of 8 cores, 12 disks, and 40,000 payments a second on
*customers*, cached, without a break. Each operation alternated with a pause, at its default rate. The books verified after both runs.

| meanwhile | p99 in ms, each time: first run | second run |
|---|---|---|
| nothing | 25 to 55; 37 over all | 25 to 44; 36 over all |
| `disks add`, 18 to 24 s | 40, 50, 40 | 43, 43 |
| `disks replace`, 12 to 32 s | 48, 45, 37 | 33 |
| `disks remove`, 22 to 31 s | 31, 47, **84** | 37, 34 |
| `scrub` of 8 to 9 GiB, 75 and 105 s | 37, 40 | |
| `backup` to another machine | 30, 32 | |

So these machines miss 25 ms with nothing going on, and an operation adds a few ms. Moves have sent smaller pieces since the first run.
Backups of 1.4 and 2.6 GiB ran at 55 and 77 MiB/s under that load, reading back included, and one of 3.7 GiB at 81 without. One of 4.2 GiB was
verified at 451 MiB/s, and restored at 231 MiB/s; one of 2.4 GiB was restored at 244, and its books verified.

## Other work

- Beside reports, bulk changes and DDL, 40,000 a second have a p99 of 32 ms. Beside index builds and large changes it can pass 50 ms. A new foreign key may hold payments up for 0.3 s,
  or for longer if they outrun its checks. Uploads from many clients are slower than PostgreSQL's.
- With a round trip for each statement, short runs of *customers* settle **3,800** a second over 128 connections, and PostgreSQL 15 at its best 5,800.
  With 3,000 such connections the slowest wait 10 to 26 s.
- Long reports take 0.3 of PostgreSQL's time on the ledger, and 0.8 on TPC-H.
- A cache that holds under a few seconds of growth costs several times the I/Os, and the rate falls.
- Cold reads through eight instances are 3.9 times as fast as through one.

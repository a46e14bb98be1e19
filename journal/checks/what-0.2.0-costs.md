# What 0.2.0 costs

Release 0.2.0 puts every log on each vote disk, logs whole rows, orders sequences and takes real locks. Of five aims for
their cost, two are met and three are missed. A second comparison, of higher rates, a history and a failure, lost its figures.

## Logs, sequences and locks

20d960c against c3950d1b, in turn, on a quiet 32-core machine, with default sizes:
`BENCH_FLAGS='--duration 7s' scripts/locks.sh`, and `CONNECTIONS=128 scripts/interactive.sh conclave banks`.

| | 20d960c | c3950d1b |
|---|---|---|
| steady 40,000 a second: p99, ms | 12.1; 11.5; 10.0 | 11.1; 11.8; 11.9 |
| settle, a second | 164,930; 151,662; 171,338 | 155,669; 140,455; 154,788 |
| its longest wait, ms | 57; 57; 73 | 426; 528; 463 |
| three serial keys, a second | 144,830; 111,481; 151,196 | 104,788; 107,513; 90,922 |
| their longest wait, ms | 53; 1,303; 45 | 1,425; 444; 2,458 |
| an advisory lock in a payment, a second | 915; 567; 717 | 150,013; 146,119; 147,635 |
| random advisory locks, a second | 3,970; 3,288; 3,702 | 140,658; 148,716; 146,852 |
| an idle holder: longest wait, ms | 354; 350; 352 | 287; 289; 311 |
| interactive *banks*, a second | 1,312; 1,224; 1,339 | 991; 1,088; 1,083 |

| aim | by the medians | |
|---|---|---|
| settle loses under 2% | 6%, though the ranges overlap | **missed** |
| serial keys cost under 10% | 32% | **missed** |
| an advisory lock costs under 10% | 5% | met |
| interactive keeps two thirds of PostgreSQL's rate | 28% of the one run below, on another machine; 17% less than 20d960c | **missed** |
| an idle holder costs under 0.5 s | 0.29 s | met |

Serial keys were [worked on afterwards](../decisions/293-what-serial-keys-cost.md). These figures are from before that.

The default log of 8 instances on 4 GiB disks is now 192 MiB, where it was 1.5 GiB. It is suspected of settle's long waits. That is untested.

## The comparison that lost its figures

20d960c against 1c9b6718, in turn, three times each, on another 32-core machine. Each case had a fresh cluster of
`conclave up --instances 8 --disks 24 --disk-size 32GiB --redo 1536MiB`, and its own program's
`conclave bench --case customers --accounts 1000000`, with 3,000 connections.

Three things went wrong:

- **The line that printed the results failed,** because it took every member of the JSON's `latency` for a number, and one is a list.
  It had not been tried. The files were not kept, so every rate and wait of `conclave bench` is lost.
- The history took over 90 s, about twice the guess. So five of the six runs reached their limit of 210 s, and lost their last cases.
- The host was busy, and unevenly so. The counts below do not rank the two programs.

| in the order run | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
|---|---|---|---|---|---|---|
| the processors waited for the host, s in all | 977 | 467 | 1,072 | 205 | 172 | 339 |
| closed loop, 10 s | verified | verified | verified | verified | verified | verified |
| 120,000 a second, 15 s | verified | verified | verified | verified | verified | verified |
| of those, never sent | 381,908 | 709,367 | 929,871 | none reported | 24,786 | 385,679 |
| 40,000 for 15 s on 20 million, `--cache 256MiB` | ended at 100 s | verified | ended at 100 s | verified | verified | verified |
| 40,000 for 12 s, the hub killed after 5 s | verified | verified | verified | verified | verified | verified |
| closed loop with default sizes | | verified | | verified | | cut off |

"Verified" is of the books. With the hub killed, every transfer was sent and answered in all six runs.

Only the third old run finished interactive *banks*. PostgreSQL 15.18 did 3,868, 3,528 and 3,098 a second over 16, 64 and 128 connections,
and 20d960c did 1,398 over 128. Both books verified.

Still to be measured for 0.2.0: the waits at 120,000 a second, on a history and with the hub killed; and settle with the large log.

# Large data and the stream, on one machine

Of 0.4.0 unless stated, with disks in memory, on 32 cores that other work kept at a load of 50 to 210. Each figure is one run. **Counts are firm, processor times vary by a third, and waits mean little.**
At most 2 GB were stored. Whatever is said of 12 TB is an extrapolation.

## Retention

`scripts/retire.py`: four spans, 40 rises of the horizon in each, and six kills: two each of the hub, another instance and a disk. Eviction for slowness was off. **`make thousandth` has still not run at its size.**

```sh
B='--connections 8 --pipeline 500 --bursts 4 --threads 1'; T=$'\nslow_instance_ms = 0\nsilent_hub_ms = 0'
scripts/retire.py $CONCLAVE --span 660 --rate 27000 --kills 6 --accounts 128000 --bench "$B" --tuning "delta = '1MiB'$T" \
    --cluster '--instances 8 --disks 24 --cache 64MiB --redo 64MiB --disk-size 1GiB'
scripts/retire.py $CONCLAVE --span 330 --rate 8000 --kills 6 --accounts 20000 --bench "$B" --tuning "delta = '512KiB'$T" \
    --cluster '--instances 4 --disks 6 --cache 16MiB --redo 64MiB --disk-size 2GiB'
```

| run, span | million payments | most MiB; runs; layers | times the kept rows: most, mean | reads, bytes written and µs for each |
|---|---|---|---|---|
| first, 1 | 14.5 | 1,772; 119; 10 | the yardstick: 128 bytes | 0.081, 1,053, 88 |
| 2 | 10.4 | 1,902; 143; 10 | 1.144, 1.092 | 0.124, 2,077, 106 |
| 3 | 10.8 | 1,561; 121; 11 | 1.124, 1.085 | 0.112, 1,821, 109 |
| 4 | 6.1 | 1,469; 117; 11 | **1.180,** 1.115 | **0.135,** 2,198, **162** |
| second, 1 | 2.64 | 319; 50; 9 | 127 bytes | 0.075, 937, 109 |
| 2 | 2.64 | 350; 61; 10 | 1.095, 1.075 | 0.105, 1,821, 126 |
| 3 | 2.64 | 349; 63; 9 | 1.095, 1.079 | 0.109, 1,898, 93 |
| 4 | 2.64 | 351; 63; 8 | 1.098, 1.078 | 0.109, 1,929, **104** |

**The script failed both.** The first, a six-thousandth of 12 TB, was starved of processors and never kept its rate. In its last span rows expired nearly twice as fast as they came, and it missed all three limits.
The second, a thirty-thousandth, offered a rate that could be kept. Space and reads were flat, and only the last span's time was 1.12 times that before it.

- The space is that of listed runs. Merges under way and whole extents add to it: in the first run the disks' use beyond the logs and pages was about 1.2 times the mirrored runs.
- Retention about doubles what compaction writes. The design had asked for 1.1 times.
- The longest rise of the horizon took 579 and 89 ms. Whether a payment then waits over 100 ms could not be told here.
- Every acknowledged payment was booked once (41,693,074 and 10,557,772), money was conserved, the kept entries were twice the kept transfers and summed to zero, and `check` was sound.
- **The first run's check of entry numbers failed for 23 accounts, and that check was wrong.** It allowed no gap among kept entries, but `now()` is a payment's start and its number comes later.
  A plain `WHERE booked_at >=` in the middle of the second run's kept rows gave 15 such accounts. The 23 themselves could no longer be examined. The script now requires every entry after the first that is 5 s clear of the horizon.
  That held in a trial of 17 MiB with this release, whose ten runs took up to 1.18 times the kept rows. [A review](review-of-recovery-and-homes-0.4.1.md) confirmed the cause, and made the check stricter.

**The second run was repeated before 0.5.0,** with the same command, at a load of 40 to 210. Its figures were within the script's limits: at most 1.078, 1.083 and 1.095 times the kept rows;
0.111, 0.109 and 0.110 reads; 134, 139 and 152 µs. All 10,565,838 payments were booked through six kills, and `check` was sound. Compaction wrote 2,212 to 2,311 bytes for each, against 1,051 in the first span,
so **the design's 1.1 times is still missed.** The first run, which had missed the limit on space, was not repeated.

## The design's cases

| | 20d960c | now | limit |
|---|---|---|---|
| the longest wait beside a `DELETE` with a join, ms | 4,456 | 30 | 250 |
| bytes written for each that `DELETE` retires | 42.7 | **42.8** | 2 |
| the same by a horizon, over 10 days of 40, with no traffic | | **7.5,** at up to 1.07 times the kept rows | 2 |
| operations a transfer for a billion accounts, in proportion: in leaves, after 15 s | 3.58 | **1.00,** and 18 KB | 1 |
| in runs, after 105 s | 1.22 | 0.08; **1.35 reads after 30 s** | 1 |
| the cost's growth with the history | 1.31 | 1.01, while the load rose | 1.1 |
| reads on the hub for a look-up by a second key | 0.82 | 0.00 | 0.1 |
| reads to prove two random keys new | 1.71 | 0.05; 0.56 in the first 10 s | 0.2 |

Two bytes cannot go with 1.15 times the space while runs hold rows of all ages. The last row is 19 million rows in five layers, and caches of 9 MiB on eight instances with no hub at work. Its build kept the layers from being merged.
The case of a table for each day shrank a limit of the catalog that no longer exists. Without that, 24 TB are 375,000 files, and only 4,100 were made.

## Repair

`scripts/repair.py $CONCLAVE --history 24000000 --tuning 'resync_rate = "160MiB"'`: 2.04 GB on 24 disks, four threads an instance, no traffic. The restored books verified. In brackets is a run of 1.36 GB at a higher load.

| | MB/s for each disk | the target needs | hours for 12 TB | processor seconds a GB: instances, disk servers, command | cores that the target needs |
|---|---|---|---|---|---|
| resync of a blank host of six | 48 (27) | 139 | **5.8** (10.4), against 2 | 2.7, 2.0, - | 4.5 over all instances |
| restore | 45 (26) | 139 | **6.2** (10.6), against 2 | -, 3.3, 1.8 | 3 in the command |
| `check` | 11 (8) | 46 | **26** (34), against 6 | 12.2, 6.4, - | 7 in one instance |
| backup | 19 (14) | | 15 (20) | 2.3, 2.1, 3.0 | |

**None of the three targets is shown.** The first two lasted four seconds with their start, and their processor time would allow them. `check` costs what it did in 20d960c, reads each byte four times through one instance, and has no bookmark.

## The stream

| stage | µs a payment | of one core at its target | how it was found |
|---|---|---|---|
| collector's one task, nearly all zstd | at most 2 | 0.4 at 200,000 | a profile at 50,000 a second |
| all that the primary's instances take more | 1.4 of 60.5, and 11 of 90 | | two pairs, both with a lower rate in the second half; the second is of this release |
| archive command; relay | 0.2; 0.2 | 0.04 each | 750,000 payments |
| standby's instances, keeping up | 10 to 13 | 2 to 2.6, on many tasks | |
| the same, catching up | 5.4 to 6.6 | | 207,000 to 244,000 a second, on 1.2 to 1.4 cores, waiting six times as long for them |
| one slot, to a client that discards | 2.9; 3.8 in this release | 0.3 to 0.4 at 100,000 | backlogs, at 306,000 and 203,000 a second |
| publishing | 4.4 and 8 | | `scripts/feed.py` |

So no stage's processor time keeps it below its target, and a slot meets its own. [596](../decisions/596-what-bounds-the-stream.md) has two waits that were shortened.
**The loss of rate and the lags at 200,000 a second were not measured.** Starved, the standby was up to 6.5 s behind and the archive 2.5 s. `scripts/stream.py --brief` takes them on a quiet machine.

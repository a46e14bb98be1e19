# A terabyte

## The questions

They were written before any machine was borrowed. One machine has 70 GB, and its round trips cost nothing.

| | question | the least that can answer it |
|---|---|---|
| 1 | Why does loading take twelve times its limit? Does a tenth of a terabyte get through the whole timetable below? | 8 instances, 12 hosts of disks and 4 of clients: 120 cores |
| 2 | Does a ledger of 1 TB hold 40,000 payments a second for half an hour, beside a scan of a whole table, a rise of the horizon, and power cuts of the hub, of a host of disks and of everything? Is every row right afterwards? How fast are repair and `check`? | 110 hosts of one disk, as each has 22 GiB; 16 instances and 8 clients, to load and verify within the hour: about 320 cores |
| 3 | Do 16 instances settle three times as much as 4, for minutes and through flushes? | 16 instances, 12 hosts of disks, 5 of votes and 6 of clients: about 230 cores |

Question 3 was not tried. The others took 707 core-hours. Each figure is one run, on virtual machines 2 to 3 ms apart, of which some lost half of their time to their hosts.
**The programs were no release:** they had neither link-time optimisation nor a profile. TLS was off, and `slow_instance_ms` was 0. The disks' files lay where a power cut drops no write, so the cuts show no missing flush.

## The rehearsal: 800 million transfers, 98 GiB

It found [why loads were slow](../decisions/1160-loads-between-machines.md). The hub's machine was starved, and settled only 26,000 to 49,000 a second. Its power cut stopped payments for 0.82 s, and its heir then settled 85,000.
After a rise of the horizon, the loss of a host of disks and a cut of everything, all 733,600,368 kept transfers verified.

## 8.2 billion transfers and 58 million accounts: 1,002 GiB, or 1.08 TB

There were 124 hosts of one disk and one core, five of a vote, and instances of 8 cores: 24 to load and verify, and 8 for payments. Payments ran on the code of c72db9b8.

**Every row verified:** 7,445,520,105 kept transfers and 14,891,040,210 entries, with all that were acknowledged in the last two runs. The first run was ended by a signal, and left no record of its 3.2 million.
**The target is missed.** Warm, the cluster holds 40,000 a second, at a p99 of 44 ms. Over the half hour it settled 34,250 a second. No young ledger was run on these machines.

| | took | the limit, and how it is counted | half, 90% and all of the machines; or p50, p99 | what the machines did | why the last were last |
|---|---|---|---|---|---|
| loading | 2,768 s | 340 s: 2.15 TB through 24 links at the 260 MB/s that one has sent | 2,643, 2,767, 2,768 s | **They waited** for the turns of their commits. Instances computed 33%. | Slices that had waited for minutes met younger ones with keys among theirs, and ran again. |
| payments with caches of 4 GiB, the least that the manual allows, for 2.5 minutes from a cold start | 15,000 to 34,000 a second | | about 100, 300 ms | A payment cost 2.6 reads. The hub's tunnel filled a core, with 17,000 small reads a second. | The first hub's machine was starved, and it was evicted. |
| **with 11 GiB, the manual's advice; warm** | 40,000 offered; 58,000 to 81,000 flat out | 7 ms | **24, 44 ms** | They waited: 8 ms for the log, 6 for the way to the hub, 2 for reads and 1 in its queue. A payment cost 0.3 to 0.4 reads. | not traced |
| the same, before that | 25,000, and 40,000 only after 2 minutes | | | They read filters and accounts. | |
| the horizon rises by a tenth | 0.12 s a table | | 26, 67 ms | Merges had given back 3 GiB after 20 minutes. | |
| the hub loses power | under 0.5 s with no commit; **4.8 s,** the longest wait | 0.7 s | first commit 0.5 s after the suspicion; the full rate after 4.5 s | Pages were rebuilt in 1.5 s. Requests then waited for pages and the heir's queue. | **Not traced.** The rehearsal had no such crawl. |
| a host of disks is destroyed | no gap | | p99 up to 95 ms for 20 s | | |
| its data is copied, by `disks remove --rate 1GiB` | **12 MiB a second** at first; 7.4 of 32 GiB in 19 minutes | 200 MB/s, one link | | They waited. By reading, one disk's files move one at a time, and each of 4,600 has a few MiB there. | |
| 14 reports share a scan of `transfers` | **3.7 of 7.4 billion rows in 10 minutes,** and were cancelled | | 80, 170 ms | Payments fell to 33,000, and queued at the hub. They rose to 77,000 as soon as the reports had ended. | |
| everything loses power | **14.6 s** with no commit, of which 6.7 until the processes were started | | 10,000 a second after 45 s, and **28,000 after 6 minutes** | They read filters and pages at 600 MB/s, and reads took 100 ms. Two instances, one the hub, were evicted as cut from a disk. | |
| verifying, from 16 machines | 456 s | 300 s: 1.8 TB into 16 links at 370 MB/s | 387, 430, 456 s | The clients' links were full. | |

One report alone read 246 million rows in 108 s, and cost payments nothing. Another summed all accounts before and after the hub's power cut, on one snapshot, and got the same exact sum.
`check` and a restore were not timed. By reading, the 11,000 files of 12 TB on 24 disks would take about three hours to repair, at 0.6 s each and 200 MB/s.

**The load was helped by hand.** A script ended about 400 `COPY`s that were keeping the others out, and the bench sent them again. The bench now loads one age at a time, which has not run at this size.
Its history had also overdrawn the busiest account. So the accounts were loaded without their check, one payment was added, and the check was put back. That too is mended in the bench.

## What stands in the way

1. **A cold start.** Filters and prefix ends take 8 GB on each instance, and reading them competes with payments for minutes. It is the largest gap.
2. **The hub reads runs for its own clients.** It made 12,000 reads a second for an eighth of the calls, and its log waits behind them on its link. Not confirmed: a hub without clients was not tried.
3. **Each open report costs the hub,** which seems to keep and ship before-images for each by itself. That was inferred from the rates.
4. Repair and the commits of loads each take one turn at a time, of half a second to two seconds.

These were followed up in the simulator: [the cold start](../decisions/1211-filters-keep-up-with-readers.md), [the hub](../decisions/1212-what-reports-and-clients-cost-the-hub.md) and [repair](../decisions/1210-short-moves-share-a-pipeline.md).

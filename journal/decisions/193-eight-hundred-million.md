# 800 million transfers on separate machines

Eight 8-core instances with 1 GiB caches, 24 disk servers of 2 cores, four client machines, TLS, ten million accounts. The machines are virtual, 1 to 3 ms apart,
and their network runs through tunnels on their own cores. **Every figure is one run.** [192](192-loading-among-old-rows.md) is how the history got there.

## Without a fault

**The full mix's p99 of 270 to 557 ms was most likely our measurement:** each of the four clients ran a report, where the workload has one. That run was not repeated;
with one report (`--no-report` on the others) p99 was 35 ms, and with none 26.

**Filters were read again for ever.** Every instance made 10,000 reads a second, idle or not. A tree's prefix ends were worth more while they were absent than once they had
arrived, so ends that settle nothing were dropped and loaded in turn. Sampling the filters' memory twice a second showed the period. [231](231-filters-that-do-not-fit.md) has the other causes.

| *customers* at 40,000, for 15 to 30 s | p50 | p99 ms | I/Os |
|---|---|---|---|
| 3267f37, just after the load | 21 | 53 | 2.7 |
| with the filters of journal 231 | 8.1 | 17.0 | 2.1 |
| and without that loop (d696fe9) | 6.4 | 12.4 | 0.16 |
| the same at 80,000 | 8.0 | 15.7 | 0.12 |

**Forwarded reads waited for up to three rounds to the vote disks,** one behind another: 8.2 ms each. They are now taken up after 1 ms, and waited 6.1, and 4.1 once the
loop above had gone. The two changes were not measured apart. Letting a later write of the log vouch for the reads was reasoned to be no quicker, and was not built.

| held | p50 | p99 | p99.9 | longest ms | I/Os | KB | peak MiB |
|---|---|---|---|---|---|---|---|
| *customers*, full mix, 30 minutes (d696fe9) | 10.0 | 20.1 | 34.3 | 510 | 0.90 | 9.1 | 1,588 |
| *even*, 60 s, from 25 s after a restart (877c312) | 12.4 | **30.0** | 59.9 | 114 | 0.75 | 7.1 | 1,233 |

Compaction's debt stayed between 0 and 182 MiB, and a transfer is stored in 86 bytes. Only one client saw the wait of 510 ms; the others' longest were 203 to 206 ms, which is TCP's first
retransmission. Neither was traced. In *even* the accounts had been loaded as runs and were still being read from there; its p99 was under 25 ms for only a third of the next 40 s. The fall in memory is jemalloc
([230](230-where-the-memory-went.md)), in a far shorter run.

Cold look-ups by key ran at 94,000 a second through one instance and 361,000 through eight, for 30 s each, at 1.1 reads: **3.9 times, not five.** What limited the eight was not
found. An account's last ten entries took 2.2 reads.

## Failures that came too often

The hub was killed ten times, paused five times, and all were restarted in turn five times, in eight minutes (dd473ac). Each kill cost more than the last, from 0.7 to 1.9 s, and
the restarts left the cluster 57 s behind. The books verified.

![the cluster falls further behind with each failure](../charts/failures-that-piled-up.svg)

The logs showed two checkpoints and four flushes in all that time.

- **The trees' growth was counted only on the hub, and died with it.** No hub lived long enough to see a flush fall due, so the deltas outgrew the cache, and no standby had room. Each
  answer to a report now carries the counts, with those of flushes under way, and the next hub inherits them (dae46af). Measuring the deltas instead would survive a stop of everything too,
  but cannot tell new rows from hot ones. That was not built.
- **Every change of membership began the checkpoint again** ([245](245-a-checkpoint-that-never-ended.md)).

The restarts also overlapped, which was our script's fault. Afterwards (877c312) flushes and checkpoints went on throughout. This is a gentler timetable, on *even*, so it is no strict comparison:

| | longest wait of a surviving instance's client, ms | bound |
|---|---|---|
| the hub is killed | 337; 465 | 500 |
| the next, 10 s later | **3,131; 1,066** | 500 |
| the hub is paused | 1,029; 1,603 | 2,500 |
| an instance rejoins | **315; 197; 167; 114;** 98; **152** | 100 |
| all are restarted in turn | **276** | 250 |

![the same after both fixes](../charts/failures-on-a-history.svg)

**With these caches no second standby got ready, and a first took 18 to 40 s,** so the next hub's death is recovered without one. p99 was often not back within 5 s; it was hardly within 25 ms before.

## Loading in shares was no quicker

Four machines loaded *even* in 560 s, where one had loaded *customers* in 514. Large statements on one table take their turns to commit, which is the suspect: 64 that each summed a part of `entries` into one
table finished one every 11 s. Verifying does gain: 900 million took 4 minutes on four machines, and 814 million under two on twelve.

```sh
conclave bench --case customers --history 800000000 --steps load
conclave bench --steps run --connections 750 --rate 10000 --full-mix --duration 1800s --start-at $T --json a.json   # four times, three with --no-report
conclave bench --merge a.json b.json c.json d.json --phases 40,50,58,64
scripts/cold.py reads --instances 1 --clients 64 --start-at $T
```

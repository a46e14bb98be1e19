# What the fixes cost payments

## The first fixes: 4faee0d against bc354cd

4faee0d and bc354cd ran in turn, three times each, on an otherwise idle 32-core machine: 8 instances, 24 disks, and
`conclave bench --case customers --accounts 1000000`, for 15 s at each rate. All runs held their rates, and the books were verified.

| | p99 at 40,000 a second | p99 at 120,000 | processor time of a whole run |
|---|---|---|---|
| 4faee0d | 13.2, 9.5, 9.0 ms | 18.2, 14.8, 13.9 ms | 547, 528, 491 s |
| bc354cd | 9.9, 9.3, 9.5 ms | 15.4, 13.8, 14.6 ms | 562, 508, 528 s |

That shows no cost, but everything was cached. **Not measured:** a history larger than the caches, where each missed page is now read from every
copy; the highest rate; and a kill of the hub. Each bug's entry gives the other costs of its fix.

## The later fixes: 502bd95 against 9487863

The two ran in turn, three times each, on one machine of 32 cores that ran nothing else, with 8 instances, 24 disks and a fresh cluster for every
run. The client was that of 9487863. All these runs held their rates, the books were verified, and only the killed hubs were evicted. Nothing was tuned.
Each cell has the three runs in their order. Processor time, I/Os and bytes are for one transfer.

| case | commit | p99 ms | p99.9 ms | longest ms | stall ms | hub µs | cluster µs | I/Os | disk KB |
|---|---|---|---|---|---|---|---|---|---|
| long history (a) | 502bd95 | 14.3, 13.2, 14.7 | 19, 20, 29 | 30, 59, 39 | 14, 13, 25 | 68.4, 66.9, 65.6 | 247, 244, 236 | 0.120, 0.124, 0.129 | 6.25, 6.32, 6.51 |
| | 9487863 | 15.9, 13.6, 13.2 | 36, 17, 17 | 53, 41, 29 | 32, 8, 9 | 73.9, 70.9, 68.4 | 269, 252, 245 | 0.134, 0.126, 0.130 | 6.49, 6.18, 6.38 |
| hub killed (b) | 502bd95 | 74, 56, 62 | 204, 185, 187 | 246, 222, 227 | 108, 96, 105 | | | 0.146, 0.144, 0.144 | 4.09, 3.85, 3.86 |
| | 9487863 | 120, 77, 92 | 279, 213, 224 | 342, 262, 293 | 136, 108, 121 | | | 0.263, 0.272, 0.277 | 4.55, 4.54, 4.56 |
| high rate (c) | 502bd95 | 33, 62, 18 | 68, 102, 60 | 81, 119, 78 | 60, 44, 58 | 59.8, 54.3, 52.8 | 128, 114, 111 | 0.024, 0.024, 0.024 | 1.96, 1.95, 1.93 |
| | 9487863 | 32, 19, 15 | 53, 52, 21 | 63, 69, 31 | 46, 45, 13 | 62.0, 60.7, 56.8 | 133, 128, 120 | 0.026, 0.026, 0.026 | 1.98, 1.95, 1.96 |
| cold accounts (d) | 502bd95 | 991, 991, 975 | 1,057, 1,040, 1,044 | 1,090, 1,081, 1,090 | 10, 7, 19 | 73.7, 73.3, 73.2 | 294, 291, 297 | 0.906, 0.901, 0.910 | 6.40, 6.34, 6.39 |
| | 9487863 | 342, 401, 1,139 | 397, 449, 1,212 | 449, 485, 1,278 | 9, 13, 11 | 76.5, 71.1, 78.6 | 293, 272, 305 | 0.873, 0.877, 0.910 | 6.25, 6.28, 6.41 |

(a) 40,000 a second for 30 s, on a million accounts and 20 million past transfers, behind caches of 256 MiB. That is a fifth of the scorecard's whole
history. Loading it took 73, 43 and 40 s at 502bd95, and 46, 40 and 44 s at 9487863. (b) 40,000 a second for 12 s. (c) 120,000 a second for 15 s, all cached.
(d) Measured afterwards, on another such machine: the case *even*, with its 10 million accounts, but behind caches of 256 MiB, at 40,000 a second for 12 s.

- **A kill of the hub costs more.** In the median the stall grew from 105 to 121 ms and the longest wait from 227 to 293 ms, and such a run takes nearly
  twice the I/Os. That would fit c3389cb, with which a page miss reads three more blocks, but no commit was measured alone.
- **A transfer probably takes more processor time.** The hub's median rose by 6% on the long history and by 12% at the high rate. It was higher in each of
  the six pairs, by 4 to 12%, though the ranges touch or overlap.
- Without a fault, the waits show no cost.
- **Both commits have long waits on cold accounts.** They settled 41,200 to 43,300 a second, so they were still working off a backlog from the 3 s of warm-up. The
  I/Os are alike, probably because those rows are read from runs and not from pages.

**Not measured:** a load in which most transfers miss a page, the whole history of 100 million, the highest rate, and anything after 9487863.

```sh
target/release/conclave-scorecard OLD NEW --short --cases history-even --hold 30s    # and hub-killed for 12s, high-customers for 15s
```

## All the fixes: 4faee0d against 463bb79

As above, in turn and three times each, with the client of 463bb79, and each rate held for 20 s. The books were verified in every run. The machine's host was busy:
its processors were withheld for 92, 23 and 4 s in all in the runs of 4faee0d, and for 56, 238 and 175 s in those of 463bb79, of some 1,500 s used. That overstates the cost, by an unknown amount.

| case | commit | transfers a second | p99 ms | longest ms | hub µs | I/Os |
|---|---|---|---|---|---|---|
| long history | 4faee0d | 40,000 | 14.8, 12.3, 12.6 | 44, 26, 32 | 70.1, 66.0, 65.7 | 0.116, 0.119, 0.119 |
| | 463bb79 | 40,000 | 13.8, 31.9, 13.7 | 23, 54, 37 | 76.4, 89.7, 75.8 | 0.132, 0.118, 0.121 |
| hub killed | 4faee0d | 40,000 | 48, 88, 68 | 252, 336, 276 | | 0.091, 0.089, 0.091 |
| | 463bb79 | 40,000 | 67, 90, 78 | 299, 295, 276 | | 0.147, 0.146, 0.147 |
| high rate | 4faee0d | 120,600, 120,000, 120,000 | 774, 23, 17 | 815, 86, 88 | 64.3, 56.8, 54.4 | 0.026 |
| | 463bb79 | 120,400, 116,600, 101,800 | 352, 770, 3,555 | 381, 823, 3,621 | 71.0, 76.9, 81.9 | 0.029, 0.029, 0.030 |

- **40,000 a second still holds,** with about the same waits, also when the hub is killed. The hub takes some 15% more processor time for a transfer, and a run with a kill 60% more I/Os.
- **120,000 a second did not hold in two runs of three,** and no run kept its p99 under 50 ms. 4faee0d also missed that in the one run in which much time was withheld.

## At the end: 4faee0d against 32ea6ba

The same three runs each. The books were verified in every run. Processors were withheld for 3, 15 and 4 s in the runs of 4faee0d, and for 20, 58 and 15 s in those of 32ea6ba.
Two small fixes followed, to plain files and to the throttle.

| case | commit | transfers a second | p99 ms | longest ms | hub µs | I/Os |
|---|---|---|---|---|---|---|
| long history | 4faee0d | 40,000 | 12.4, 26.6, 11.9 | 24, 116, 37 | 63.6, 68.3, 58.9 | 0.119, 0.129, 0.121 |
| | 32ea6ba | 40,000 | 13.4, 17.2, 12.7 | 31, 34, 22 | 70.9, 80.2, 72.7 | 0.125, 0.119, 0.123 |
| hub killed | 4faee0d | 40,000 | 60, 75, 42 | 276, 291, 246 | | 0.091, 0.091, 0.093 |
| | 32ea6ba | 40,000 | 72, 62, 62 | 287, 287, 305 | | 0.147, 0.147, 0.144 |
| high rate | 4faee0d | 120,000 | 19, 18, 16 | 87, 88, 37 | 50.6, 53.6, 55.6 | 0.026 |
| | 32ea6ba | 120,000 | 47, 365, 89 | 72, 397, 131 | 67.5, 72.3, 67.4 | 0.029 |

- **40,000 a second holds,** with about the same waits. The hub takes 14% more processor time, and a run with a kill 60% more I/Os.
- **120,000 a second was reached in every run, but its p99 rose from 18 to 89 ms,** and to 365 in the worst. The hub takes 26% more processor time there.

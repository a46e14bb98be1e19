# A loader that is linear

**The problem.** A terabyte is 7.7 billion dated transfers, and should load at 10 million a second. The loader did 1.25 million, could not load a ledger with retention, and
did not scale: each pass of 2^28 rows made up the *whole* age to find its own keys. At about 200 ns a transfer, most of it `pow`, that is some 100,000 processor seconds, and no machine does less than two sweeps.

| option (reasoned) | verdict |
|---|---|
| Passes as large as memory | Still two sweeps on each machine: six minutes on 8 cores, however many machines. |
| Shares by time | Each needs every account's balance from the share before, and leaves a layer to merge. |
| A history that can be listed in order of key | Other data under every earlier figure. |
| **Repeat banks, accounts and amounts after 2^27 transfers, under new references** | Chosen. A pass sweeps one period, and shorter histories are as they were. An account that the period lacks has no history. |

A two-hundredth of a billion transfers took the loader 183 processor seconds, with the sums of all accounts. By the same cost of a sweep, the old one would take about 880.

## What is left

These are processor times on a machine with a load of 50 to 200, one run each. The same work cost half as much again at the higher load.

| µs a transfer | instances | disk servers | bench |
|---|---|---|---|
| 0.4.0, 16 million, the lower load | 4.6 | 0.9 | 1.9 |
| 0.4.0, 24 million, caches of 16 MiB | 4.3 | 0.9 | 1.8 |
| verifying the 16 million | 3.0 | 0.5 | 0.5 |
| 0.4.0, 8 million, the higher load | 7.3 | 1.5 | 2.4 |
| now, in binary, built without LTO | 7.2 | 1.6 | 2.1 |
| the same, dated | 6.2 | 1.5 | 1.9 |

So **10 million a second need 45 to 70 cores of instances,** and one machine cannot do it. The time is spread over decoding, casting and checking each row, as for any `COPY`.
A loader that wrote runs itself would be a second way into the database, which no user has.

Two things take turns. Each `COPY` commits a new schema version, so slices are now up to 8 million rows, from 2. And the control node changes one file at a time:
with extents of 8 KiB it made about 25 runs a second, each grown in steps, where the target needs 20. A load's later files are now reserved whole. **Neither gain was measured.**
**On separate machines the files were the limit, and not the processors:** with 117 disks, each change waits for a stamp on all of them, and 4 to 8 were made in a second. Before the files were reserved whole, that loaded 30 to 60 MB/s.

**Wrong guesses.** Parsing text was a quarter of the instances' profile, but binary rows gained nothing that showed through the noise. They stay, since they spare the bench a calendar.
And proving later ages' keys new did not get dearer without memory for filters.

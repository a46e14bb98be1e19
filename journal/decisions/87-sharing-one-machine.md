# What helps between machines can hurt on one

Leases and detours each do more work in order to spare one machine's link or disk. On one machine there is nobody to
spare. One run each, on 32-core machines that ran nothing else, books not checked.

| *customers*, outgrowing the hub's cache | with leases | without |
|---|---|---|
| 70,000 a second, 256 MiB: p99 | 71 ms | 16 ms |
| 40,000 a second, 384 MiB, with history: p99, and the instances' µs a transfer | 37 ms, 414 | 28 ms, 372 |

| *even* at 150,000 a second for 30 s | detours after 2 ms | none |
|---|---|---|
| p99 | 32 ms | 15 ms |
| bytes written for each transfer | 2,137 | 1,777 |

The second comparison is weak: the host kept the processors waiting for 47 s in the first run, and 9 s in the other.
The bytes are not affected by that.

**Chosen** (3d04511). When all instances share a machine, leases are off unless asked for. When the disks do, a detour
waits 12 ms rather than 2, so that it still goes round a disk server that has stopped. The 12 is reasoned. The audit, which
runs on one machine, now asks for leases where it had relied on the default, so only the simulator and real machines
see them begin by themselves.

**Left as it is: when to spread.** Staying gathered on a full hub gave 19 ms in the first row's test, against 16 for
spreading. Neither is a cure. Spread work costs about twice the processor time, and *even* at 80,000 a second fell to
40,000 for some 15 s while it spread.

**Reports and reads** (3b1376d; not measured alone). While a report ran, each commit took one lock under its latches to
keep old rows, and the report held that lock while it gathered two thousand of them. Commits now drop their rows in an inbox.
A forwarded read leaves only its reply behind, as a commit does, and a batch shares one question to the vote disks.

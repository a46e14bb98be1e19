# The whole scorecard

All 17 cases at 60 s, for the first time: 9f1c21b with the change of ee885fd, a quiet 32-core machine, **one run each.** All books verified, and only the
hubs that were killed or paused were evicted. It took 32 minutes.

| case | transfers/s | p99 ms | p99.9 ms | longest ms | hub µs | I/Os | disk KB | peak MiB |
|---|---|---|---|---|---|---|---|---|
| even | 39,994 | 13.3 | 24.8 | 65 | 57.6 | 0.069 | 2.86 | 920 |
| customers | 39,951 | 10.4 | 17.3 | 66 | 55.8 | 0.069 | 2.66 | 921 |
| banks | 40,017 | 9.5 | 12.2 | 28 | 56.3 | 0.065 | 2.05 | 547 |
| high-even | 119,971 | **34.3** | 67.1 | 105 | 57.0 | 0.032 | 2.09 | 1,064 |
| high-customers | 119,948 | 16.6 | 67.1 | 95 | 54.3 | 0.032 | 2.02 | 1,064 |
| high-banks | 120,050 | **42.8** | 119 | 145 | 57.4 | 0.031 | 1.88 | 695 |
| sudden-start | 39,989 | 8.9 | 23.0 | 69 | 48.5 | 0.070 | 2.79 | 914 |
| full-mix | 39,975 | **177** | 219 | 264 | 105 | 0.092 | 4.21 | 1,028 |
| history-even (a) | 39,969 | 23.2 | 41.0 | 63 | 68.9 | 0.157 | 7.43 | 588 |
| history-customers (a) | 40,021 | 17.5 | 33.3 | 48 | 64.2 | 0.151 | 7.41 | 584 |
| hub-killed | 40,024 | 10.0 | 92.2 | 182 | | 0.069 | 2.70 | 1,047 |
| hub-paused (b) | 40,009 | 305 | 700 | 2,245 | | 0.074 | 2.94 | 1,050 |
| disk-stutters | 40,061 | 13.2 | 31.9 | 78 | 56.2 | 0.069 | 2.85 | 915 |
| back-office (c) | 39,984 | 32.3 | 50.2 | 87 | 64.4 | 0.073 | 2.36 | 612 |
| interactive-even (a) | 30,804 | 122 | 134 | 184 | 245 | 0.093 | 3.03 | 910 |
| interactive-customers (a) | 3,534 | 10,158 | 10,158 | 10,224 | 811 | 1.09 | 12.4 | 648 |
| interactive-banks (a) | 1,261 | 25,952 | 26,345 | 26,477 | 1,789 | 2.45 | 27.0 | 226 |

(a) The machine's host kept its processors waiting for 2 to 3% of the time that they ran. (b) With the paused hub's own clients, which wait 2 s before they
leave it. (c) 573 statements were done, and none refused.

## Against bd4fd95

The older figures are of three runs of 60 s each, on another such machine, so this is no comparison in turn. That is in
[220](220-waking-fewer-threads.md) and [221](221-why-the-full-mix-cost-more.md), for 10 s.

| | bd4fd95 | 904bf8b | now | |
|---|---|---|---|---|
| full mix: hub µs | 112 to 123 | 139 to 149 | 105 | no loss |
| full mix: p99 ms | 146 to 247 | 184 to 295 | 177 | no loss |
| full mix: I/Os | 0.035 | 0.097 | 0.092 | **a loss,** probably the reads of flushed rows |
| *even*: p99 ms | 7.9 to 9.9 | 9.5 to 13.1 | 13.3 | **a loss,** for a fifth less processor time |
| *even*: disk KB | 2.4 | 2.8 | 2.9 | **a loss:** the second standby, and flushes |
| hub killed: longest ms | 203 to 218 | 174 to 245 | 182 | no loss |

So the scorecard still shows a loss where the data fits the cache. Where it does not, bd4fd95 settled 4,900 and 11,300 of the 40,000.

```sh
make scorecard
```

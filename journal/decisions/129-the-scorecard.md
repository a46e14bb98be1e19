# One scorecard

**Problem.** The README gave rates that had been held for 3 s. Held for 60 s they were a quarter to a half lower. Figures came from
several scripts and many commits, mostly from single runs, and mechanisms were kept on reasoning.

**Chosen** (b431d69). One program with a fixed list of cases; [docs/bench.md](../../docs/bench.md#the-scorecard) describes it.

- **It drives a binary only through its commands,** and brings its own client. The testbed was the obvious base, but it writes
  `cluster.toml` and reads `status` with this version's types. Running each binary's own `bench` would have measured two clients.
- **Every run has a fresh cluster and ledger.** That costs about 16 s a run with ten million accounts. Sharing a ledger would be quicker,
  but its size decides the result, so each case would depend on those before it.
- **Costs are read from outside:** processor time from `/proc`, and I/Os from the disk servers' counters, so that every copy, filler
  and hedge counts. They are far steadier than the waits.
- **"Outside the spread" means that the ranges do not overlap,** in three runs or more. Chance does that in one cell in ten. A test
  of significance would need more runs than anyone will wait for.

## The first comparison

A is bd4fd95. B is 72c8d53: the restructured crates, no leases, one rule for placement, a deeper pool of spares, and the first code for
runs. A 32-core machine, **the short form** (10 s), three runs each in turn, with the median and the range. All books verified.

| case | transfers/s | p99 ms | p99.9 ms | longest ms | hub µs | I/Os | disk KB |
|---|---|---|---|---|---|---|---|
| even A | 39,944 | 7.2 (6.9-11.9) | 9.7 (8.8-21) | 15 (12-36) | 66 (61-68) | 0.068 | 1.93 |
| even B | 39,997 | 6.9 (6.9-7.2) | 9.2 (8.8-10) | 14 (12-17) | 67 (63-68) | 0.068 | 1.93 |
| full-mix A | 40,053 | 148 (140-184) | 168 (156-197) | 172 (159-212) | 112 (110-114) | 0.032 | 1.69 |
| full-mix B | 39,999 | **249 (203-251)** | **270 (221-272)** | **276 (227-279)** | **120 (119-129)** | **0.037** | **1.72** |
| banks A (a) | 39,955 (16,943-40,017) | 32 (31-7,242) | 72 (64-7,307) | 91 (86-7,307) | 90 (90-241) | 0.063 | 1.76 |
| banks B (a) | 39,981 | 25 (17-29) | 33 (25-44) | 43 (34-59) | 88 (88-90) | 0.063 | 1.74 |
| high-banks A (a) | 105,690 (82,010-119,948) | 1,573 (41-4,522) | 1,597 | 1,622 | 92 (76-108) | 0.023 | 1.70 |
| high-banks B (a) | 108,815 (102,235-122,663) | 1,171 (281-2,376) | 1,237 | 1,270 | 90 (83-94) | 0.023 | 1.67 |
| history-customers A (a, b) | 15,248 | 8,323 | 8,520 | 9,044 | 246 | 2.99 | 15.8 |
| history-customers B (a, b) | 18,121 | 7,602 | 7,832 | 8,323 | 221 | 2.55 | 15.0 |
| back-office A (a, b) | 16,496 | 6,193 | 6,423 | 7,176 | 206 | 0.095 | 2.05 |
| back-office B (a, b) | 20,493 | 5,669 | 5,898 | 6,554 | 174 | 0.080 | 1.98 |

(a) The machine's host was busy meanwhile: its processors waited for the host's for a tenth to a fifth of the time that they ran. So the waits say
little. On an undisturbed one, b431d69 had p99 7.8 ms in *banks*, held for 60 s. (b) One run each.

**The full mix is worse,** in every cell in bold. The hub spends 7% more, and since it is saturated in each burst, that lengthens the
backlog by much more. The cause was not found. *even* costs the same as before, which points at the reads, the report or the drift.

**Not measured.** `high-customers` and `hub-killed` ran over their time limit on the disturbed machine and gave no table, and the other
cases were not begun. So "no loss against bd4fd95" is shown for *even* and *banks* only, and for 10 s only.

```sh
make scorecard AGAINST=bd4fd95/conclave FLAGS="--short --cases even,banks,high-banks,full-mix,history-customers,back-office"
```

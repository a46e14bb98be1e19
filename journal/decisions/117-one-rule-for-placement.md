# One rule for where a transaction runs

**Problem.** Three mechanisms sent work to the hub ([62](62-finding-busy-rows.md)): hot key ranges, sampled under every commit's
latches; crowds of waiters; and gathering, judged by six ratios. Each covered another's blind spot. Gathering never began once the
caches were full, and key ranges mean little in a tree that is flushed into runs.

**Chosen** (03f99ad, 5cc6289). A transaction runs on the hub if it touches a *hot tree*. Origins count what arrives for each tree, and how
often a written leaf is not in their cache. A tree becomes hot when several instances use it and those misses are costly, and stays so
while several use it and it is much written. Counting arrivals rather than commits sees a collapse, so crowds are not needed: an
origin that misses eight times in an interval does not wait for the verdict. The hub samples nothing.

Four instances on a 32-core machine at a load of 50 to 110, so **only the counts mean much.** Three runs of 6 s each, from a sudden
start, books verified. Processor time varied twofold between runs of one binary, and showed no difference in the cached cases.

| for each transfer | forwarded: bd4fd95 | 03f99ad | pages moved: bd4fd95 | 03f99ad |
|---|---|---|---|---|
| *even*, 5,000 a second | 0.74 | 0.73 to 0.74 | 0.005 to 0.27 | 0.001 to 0.26 |
| *customers* | 0.65 to 0.74 | 0.71 to 0.74 | 0.005 to 0.011 | 0.002 |
| *banks* | 0.73 to 0.74 | 0.73 to 0.74 | 0.002 | 0.001 |
| full mix | 1.29 to 1.41 | 1.22 to 1.31 | 0.01 to 0.33 | 0.03 to 0.09 |
| interactive *even*, 1,500 a second | 4.1 to 4.2 | 4.4 to 4.5 | 0.24 to 0.51 | 0.005 |
| interactive *customers*, 1,000 | 4.3 to 4.4 | 4.4 to 4.5 | 0.04 to 0.87 | 0.01 to 0.73 |
| interactive *banks*, 500 | 3.9 to 4.3 | 4.1 to 4.3 | 0.33 to 0.94 | 0.29 to 0.63 |

## Wrong guess: that the hub could simply keep everything

With runs it should have room. But plain trees can outgrow one cache, and the rule alone then wastes all the others. With 1.5 million
transfers of history behind caches of 32 MiB, at 5,000 a second:

| disk reads, and writes, for each transfer | bd4fd95 | the rule alone (03f99ad) | narrowed, 12 s |
|---|---|---|---|
| *even* | 1.2, 2.7 to 3.6 | 2.4, 5.8 to 5.9 | 1.3, 3.2 to 3.7 |
| *customers* | 0.8, 2.1 to 2.6 | 1.6, 3.8 | 0.9, 2.4 to 2.6 |

So when the hub has evicted, and read over half a page a commit, for a second, a hot tree comes to stand only for its hot leaves
(5cc6289). Each origin judges those from a byte for each leaf. The rest of the gap is probably the two seconds before that takes effect. With
half the present threshold for a leaf, *customers* read 1.0 pages; the *even* figures are from that version.

At first an origin acted on four misses. That was met by chance at 20 transfers a second, and forwarded a fifth of them. Eight forwards none.

**Not built.** Falling back on a timeout ("forward whoever has waited 10 ms"), since slow disks look the same. Telling from the hub
whether instances keep to their own rows: a tree that became hot stays so while several write it.

## Open

- **Payments beside back-office work have two modes:** a p99 of 0.16 to 0.5 s, or of 1.1 to 3.3 s. The slow one came in 2 of 7 runs before the
  rule, 2 of 4 with the rule alone, and all 9 with later builds, which hold other changes too. The cause is not known. One guess is
  that the quick mode is the one in which the idle hub had handed its role to the instance that loaded, and runs the reports.
- Work moves to the hub at once, not at 30,000 pages a second, and stays on the next hub even if there was no standby. Neither was measured
  between real machines. With the hub killed, p99 was 198 and 299 ms against 88, 116 and 705.
- Spread work stays spread until no tree is hot.

```sh
conclave up --detach --instances 4 --cache 32MiB --redo 128MiB
conclave bench --case even --accounts 300000 --history 1500000 --steps load
scripts/cost.py conclave-data --case even --accounts 300000 --history 1500000 --rate 5000 --connections 120 --warmup 0s --duration 12s
```

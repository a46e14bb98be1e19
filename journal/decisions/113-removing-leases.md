# Removing leases

**Problem.** A lease let an origin send a transaction's cold leaves to the hub, and take back the changes
([52](52-leasing-quiet-leaves.md)). It was a second way to hold a page, with an exception to four of the page layer's
invariants, and its own cases in recovery and in checkpoints. It was kept "on thin evidence".

**The evidence,** from [52](52-leasing-quiet-leaves.md) and [68](68-ten-times-the-caches.md): real machines, 41 GiB behind
caches of 512 MiB, a closed loop, and leases switched on and off every 12 s.

| transfers/s, and p99 | with leases | without | rate |
|---|---|---|---|
| *customers*, seven instances | 32,500; 275 ms | 33,500; 378 ms | -3% |
| *banks*, the same | 43,900; 153 ms | 45,000; 190 ms | -2% |
| *customers*, eight, with a starved hub | 17,100; 824 ms | 17,600; 1,079 ms | -3% |
| *banks*, the same | 21,800; 442 ms | 26,700; 536 ms | -18% |

Leases lowered the rate in all four. They did shorten p99 by a fifth or a quarter, and spared the hub most of a core. But
each of those p99s is at least six times the limit of 25 ms, so they never made a failing rate pass.

**Decision.** They are gone, with `[tuning] leasing`, two counters, two planted bugs and the tests that tested nothing else.
Nothing was measured anew. The wrong guess was that the hub's limit was its page I/O; it still took in every cold page.

The last commit that has them is bd4fd95. To repeat the comparison, build that, and run `conclave bench` on data far larger
than the caches, with `leasing = true` and `false`.

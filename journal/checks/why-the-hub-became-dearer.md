# Why the hub became dearer

[The last comparison](speed-before-the-profile-of-0.7.0.md) had the hub at 40 µs for a payment in 1eba17c0, against 33 in 3fcbaf67, with worse bursts and slower statements.
**Without the recorded profile, the two commits cost the same. That points at the stale profile,** and not at the limit on threads or at work that another commit added.

## Method

3fcbaf67 and 1eba17c0 ran in turn, three times each, on a virtual machine of 32 cores. Both were release builds with `CONCLAVE_PROFILE=none`, 16 codegen units and no debugging information.
Each ledger had a fresh cluster of 8 instances with caches of 4 GiB, and 24 disks on one device. The books verified after all twelve ledgers.

1eba17c0 had one line patched in `demand.rs`, so that a file lifted the [limit on threads](../decisions/1410-threads-beyond-a-share.md) in a running cluster. 3fcbaf67 has no such limit. It went through the same steps, so its pairs show the noise.

- **Steady:** *customers*, 4 million accounts and 10 million past transfers, at 170,000 a second for 16 s. The hub was timed in four turns of 3 s, and then sampled by `perf` for 3 s.
- **Bursts:** the full mix on 1.5 million accounts at 40,000 a second, with threefold bursts and drift, twice for 10 s.
- **Statement by statement:** that same ledger, flat out through 64 connections, twice for 4 s.

## Every run

Figures within a cell are in the order in which they were taken. *Italic ones had the limit lifted.* Every offered rate was settled.

| | 3fcbaf67, first | second | third | 1eba17c0, first | second | third |
|---|---|---|---|---|---|---|
| the host kept the processors waiting, s | **39, disturbed** | 2.1 | 1.5 | 4.6 | 1.8 | **13, somewhat disturbed** |
| steady: the hub's µs for a payment | 45.7, 45.1, 45.4, 45.3 | 41.7, 42.4, 42.1, 41.3 | 40.4, 39.3, 38.6, 40.1 | 38.6, *39.3*, *38.4*, 39.5 | *41.9*, 42.2, 40.6, *43.0* | 43.5, *42.6*, *41.7*, 43.4 |
| p50; p99, ms | 10.6; 55 | 6.5; 17 | 6.2; 17 | 5.9; 13 | 6.4; 31 | 6.8; 29 |
| bursts: the hub's µs | 96, 97 | 92, 92 | 93, 94 | 96, *97* | *93*, 92 | 100, *98* |
| p50, ms | 15.8, 18.6 | 11.9, 16.9 | 14.4, 21.1 | 12.1, *16.6* | *12.5*, 17.0 | 24.4, *27.3* |
| p99, ms | 66, 81 | 59, 94 | 58, 55 | 37, *74* | *58*, 63 | 73, *88* |
| statement by statement: thousands a second | 4.4, 4.6 | 4.6, 4.7 | 4.7, 4.3 | 4.6, *4.8* | *4.6*, 4.7 | 4.1, *4.0* |
| p99, ms | 114, 108 | 107, 109 | 110, 116 | 107, *104* | *108*, 105 | 121, *126* |

## What it shows

- **The hub's gap of a quarter is gone.** In the two quiet runs of each, 3fcbaf67 took 39 to 42 µs and 1eba17c0 38 to 43. Bursts and statements overlap too.
- **Without the profile, the older commit has the figures that looked like a loss.** With the stale profile, 1eba17c0 had 40 to 42 µs, bursts at 96 µs and 46 to 60 ms, and 4,300 to 4,400 payments a second statement by statement. Those were taken on another machine, and the first at a higher rate on a larger ledger.
- **The limit on threads shows no cost.** The hub's means with it and without were 39.1 and 38.9, 41.4 and 42.5, and 43.5 and 42.2 µs. The second spell of bursts had the worse p50 in all six runs, whatever the limit.
- **No function of the hub grew by much.** The samples add up to 38.9 µs for a payment in 3fcbaf67 and 39.2 in 1eba17c0, as means of three runs. Some of the largest, and the new ones:

| µs for a payment | 3fcbaf67 | 1eba17c0 |
|---|---|---|
| `memmove` | 1.9 | 2.0 |
| `Transaction::look_up_here` | 1.6 | 1.4 |
| `Forest::warm` | 1.5 | 1.5 |
| `Committer::apply` | 1.2 | 1.2 |
| `List::seek`, `Ends::approach`, `Slots::end_notes` and `Turns::expect_calls` together | 0 | 0.5 |

The last row may be code that was inlined elsewhere before.

## What it does not show

- **No build with a new profile was timed.** The profile is blamed by elimination. That a new one brings back 33 µs is unproven, so repeat the last comparison once it is recorded. Builds with one codegen unit, as released, were not timed either.
- **A loss of a few percent is not ruled out.** The third run of 1eba17c0 was the worst of all in the bursts' p50 and statement by statement, with the limit and without. The host's wait may explain it, but little of that fell into those cases. Two of its three steady runs had a p99 near 30 ms, against 17 in the quiet runs of 3fcbaf67.
- The bursts' p99 ranged from 55 to 94 ms within one commit, so only a large change would show there. Every spell missed the target of 25 ms.
- The runs were short and below the full size. Threads were not counted, so only the patch's text says that the limit was lifted.

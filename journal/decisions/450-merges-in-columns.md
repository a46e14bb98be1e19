# Merges in columns, on all members

## The problem

0.3.0 on 100 million transfers, at about 250,000 a second: the depth of runs rose from 5 to 19 in 90 s. Flushed runs were merged with *all* of their level, 1.5 GB in 35 s, on one member, and
the next flushes piled up meanwhile. At 24 flushes stop. Well before that, each layer costs every payment: at five to eight layers, look-ups in runs were a fifth of all instances' time.

## The options

| | verdict |
|---|---|
| Keep levels of 8, and publish a merge in parts, with the reserved field `Remaining` | Not built. Every reader, the backup and the sum of digests would have to know clipped runs, and it could not be used at level 3. |
| Tiers of three or four | Fewest writes, but a profile put one layer at roughly four rewrites in processor time, and 12 TB would have 19 layers. |
| A binomial schedule with a fixed number of layers | No better than a plain ratio in a model of one column, and it needs the whole stack to decide. |
| **A base is merged with what lies on it, once that is half its size. Outputs end where the runs beneath do.** | Chosen. Any closed set of runs is a merge that `admits` already checks, so nothing stored or sent is new. |

One column, with merges that take no time: writes of a byte, and mean layers.

| base / upper | 1/2 | 1 | **2** | 3 |
|---|---|---|---|---|
| from 64 to 170 flushes | 5.1, 4.1 | 5.5, 3.5 | 7.1, 2.9 | 8.7, 2.6 |
| from 55,000 to 110,000 | 8.6, 10.0 | 9.6, 8.2 | 15.4, 6.2 | 18.6, 5.4 |

`runs/src/stack/model.rs` runs the real planner, with six workers of 75 MB/s and the flushes of 200,000 payments a second. **These are a model's figures.**

| | writes | layers: mean, most | largest merge |
|---|---|---|---|
| 5 GB growing to 20, merges of up to 16 runs | 7.5 | 4.2, 6 | 1.0 GB |
| of up to 8 (kept) | 7.6 | 4.4, 6 | 0.5 GB |
| 5.7 TB growing to 7.1, ratio 3 (kept for trees over 32 GB) | 21 | 8.6, 12 | 8.6 GB |
| ratio 4 | 24 | 8.0, 11 | 8.3 GB |

Members do not tell each other what they merge. All work out one plan, deepest first, and a merge's first run is its lot. That is not watertight: when a deep merge ends, one above it may
be planned anew for another member. `admits` then refuses one of the two. A test bounds that waste at a tenth.

## What failed

- **The ranks ran out.** A new level goes above those that are being merged, and a result kept its base's rank. The model reached rank 63 after 400 flushes, and then 255 layers. Two wrong guesses, both about
  merges that wait, came before looking at the ranks. A result now takes the lowest rank that is free.
- **Full disks cut one run for ever.** A merge of three levels was too large, only its oldest upper runs were cut, and it stayed due. The test of deletes on full disks found it.

## Measured

On a quiet 32-core machine, 8 instances, 24 disks, 100 million past transfers, 180,000 single calls a second offered for about 90 s, in turn. The runs were cut off, so **the books were not verified.**
Both programs lack the day's other gains, and the new one includes [451](451-ends-in-one-piece.md). Figures are of periods of 6 s, from `scripts/timeline.py`.

| | before | after, with merges of up to 16 runs |
|---|---|---|
| depth in the last period | 15, 14, 15, and rising | 6, 6, 7 |
| thousands a second in the last four | 150, 160, 159 | 182, 176, 176 |
| the worst p99 of a second inside the instances, ms | 71, 69, 48 | 58, **350**, 75 |
| space taken, GB | 33, 33, 34 | 29, 28, 29 |

The device took about 2.7 KB for each payment with both, since the old program left merges undone. **That is no cut.** The five logs are about 1.6 KB of it.
The two worst periods had three times the usual reads of runs. The guess is that members used a large merge's runs before they were warm. So merges were halved, and
warming leaves out filters that nobody wants. **Neither was measured.**

## Fresh seeds

Of eight for scattered deletes on full disks, one had 89% of the space back after 30 s, where the test asks for 90. The purge was still going: on full disks each step takes a second, and
the tombstones had spent nine in passing the levels. That is left. Its trace also showed levels that lay side by side and kept their ranks, which would in time have used those up. Such runs now fall.

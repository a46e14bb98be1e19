# Finding tenants in the traffic

Tenants in shared tables ran on one instance, so 8 settled about as much as 2. The hub knows only the bytes of keys.

| option | why not |
|---|---|
| Cut after the first column | The bench's tenants are ranges of account numbers, and many ledgers' are. |
| Cut each tree into cells, and join those like trees | With 3% paying others, over 5% of a small tenant's transactions cross, so that rule would join nearly all. Not tried. |
| One range for each part in each tree | Tried. If the trees have their tenants in different orders, 5.5 to 7.7% crossed where 3% should. |
| **Cut where few neighbours are parted, then label each tree's keys by Viterbi's algorithm** | Under 4% there, and with 100,000 tiny tenants. |

A division is tried on newer samples than it was made from, or serial keys would pass for tenants. A transaction runs where it writes most, so a row just beyond a rough border stays in its real tenant's cache.

## Measured

`scripts/homes.py once` at b9e70af0 and its parent, in turn: two cores an instance, 12 disks, 2 million accounts, 3,000 connections flat out, 7 s, no link-time optimisation. The books verified.
**The machine was not steady.** The parent alone fell from 99,000 to 60,000, and in the second round the new commit's processors waited 427 s for their host.

| thousands a second, in three rounds | before | after |
|---|---|---|
| tenants, 3% crossing, on 8 instances | 70, 76, 51 | 161, 96, 151 |
| on 2 | | 66, 48, 49 |
| 8 over 2; the aim is 2.8 | | **2.43, 2.02, 3.10** |
| one ledger (customers) | 99, 79, 60 | **80, 54, 55** |
| all crossing, first round | 92 | **78** |
| uuid keys, second round | 56 | **39** |

The first and third rounds were near their full rate within 8 s of a sudden start. The largest tenant has an eighth of the load and changes every few seconds, so the map keeps moving.

**So the limits of 3% for one ledger, and 10% for those that cannot be divided, are not shown.** All three stayed on one home. The new commit always ran later, and after heavier runs, which may or may not explain it.
In a profile of one ledger at 26,000 a second, functions of placement, sampling and all sorting had under 0.4% of the processor time. It needs a steady machine.

A home of eight was paused at 24,000 a second, with none crossing. Of eight groups of eight tenants, five had a p99.9 of 38 to 40 ms, and two waited 0.9 s. One had 225 ms, and whether it had rows there was not recorded.

## What failed

- **Small tables were fought over and gathered** when the leaves at borders were split only every 2 s. Each home now looks in every interval.
- **The audit's round on homes had timed out** because a home was blamed for all pages that came and went there. Each instance moved 30 to 60 in an interval even beside one hub.
  Now all together must move twice as many as they did then. The same seed passes, with four of its faults.
- **One row lock would have gathered all ranges,** since for a minute every other home had to ask for passes. A table's locks are now vacated after half a second, if that is costly.

## Not built

Locks by range: one master keeps a table's, so tenants that send interactive transactions share a home. So do those that share a sequence.

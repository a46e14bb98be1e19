# Calls on a hot row read each other's writes

**Problem.** On 32 cores the ten tuning ledgers settled 25,000 to 121,000 a second, and left most of the machine idle.

**How it was known.** Their profiles are flat: beside waits for latches, no function has 7%. But the hub lost 36 to 46 runs for each 100 commits, and had narrowed itself to four to seven workers.
A call loses if another commits its row between its read and its own commit. So the busiest row of *banks*, which is in a quarter of the payments, lets one through in about the time of a whole payment.
That bounds the rate at 4 ÷ that time, whatever the number of cores. A fifth off the time would have given a quarter more.

## Options

| | |
|---|---|
| Cheaper code | It is still needed. No single change would give a tenth. |
| Dealing calls to workers by their predicted keys | Not built. It has the same bound, and keys that come from a read are not predicted. |
| A lock in memory from a hot row's read to the commit, as in MOCC | Built. It ends the lost runs, and keeps the bound. It stays as the fallback. |
| **The lock is passed on at the write, with the value,** as in Bamboo, or Hekaton's speculative reads | Chosen. The row is then held only from its read to its write, and for its turn to commit. |

The last is usually dear, since dependencies and cascading aborts must be exact. Here they need not be: a commit compares its reads with the leaves by value, so a value from another
call's buffer is just a guess. The queues, waits and orders are all for speed, and any of them may be given up. No format and no message changes.

Three things were needed beside it.

- **Only the columns that were used must stand.** Most ledgers read an account early, for its plan or its code, or for a foreign key. That read would hold the row for the whole call.
  `FOR UPDATE` reads all columns, and so does queue.
- **A call does not overtake one whose write it has read.** Otherwise each of two comes first at one row, such as an account and its daily balance. They are compared by their counts of writes. Cycles that remain are found by the waiters.
- **A write that is usually replaced is not passed on,** as with the hold and the capture of *cards*.

A waiter spins, since waits are of microseconds. One that stands still for 250 µs is put out of the queues, and so is a call as soon as it has to wait for anything else.
Half of the time that workers wait counts as lost runs, by which the hub chooses its width. If a quarter of the guesses fail, a worker waits for commits for its next thousand calls.

## Figures

An idle 32-core machine, 8 instances and 24 disks, *banks* with rising keys, 16 pipelines of 256, 2.5 s after 2 s of warm-up. **Each is one run,** of one program without LTO or a profile, with switches that have since gone.
The books verified in all. The processors waited for the host for 0.4 to 27 s in each minute.

| thousands a second (lost runs in 100; the hub's µs) | off | on | on, with 13 workers |
|---|---|---|---|
| `aliases` | 40 (40; 140) | 131 (0; 104) | 129 |
| `audited` | 40 (46; 195) | 45 (10; 227) | |
| `cards` | 79 (38; 76) | 143 (3; 76) | |
| `exchange` | 43 (44; 112) | 85 (6; 129), under `perf` | 100 |
| `journal` | 23 (46; 298) | 61 (1; 226) | 63 |
| `limits` | 55 (40; 116) | 141 (3; 96) | |
| `outbox` | 68 (37; 99) | 81 (2; 119) | |
| `statement` | 37 (40; 145) | 96 (1; 132) | 103 |
| `tariffs` | 82 (36; 86) | 186 (0; 69) | 206 |
| our own | 279 (28; 32) | 296 (0; 29) | 307 |
| *customers*, 64 pipelines of 128 | 300 (10; 25), with a slow log | 458 (0; 26) | |
| *customers*, 3,000 single calls | 200 (5; 41) | 197 (0; 45), under `perf` | |

**Each part by itself,** on `exchange`: 43 with none, 54 with the columns alone, 71 with those and locks until the commit, and 85 to 100 with all.
With seven workers, `journal` gave 41 and `tariffs` 132, but `outbox` 87.

**Where cores are short it gains little.** Here the whole cluster (2 instances, 6 disks) and its client had 8 cores of a busy machine, with 16 pipelines of 64, for 2 s. Old and new ran in turn, and the books verified.

| thousands a second (the hub's µs) | before | after |
|---|---|---|
| `journal` | 53 (120); 49 (114); 44 (133) | 56 (98); 47 (113); 39 (132) |
| `statement` | 79 (71); 65 (84); 64 (80) | 105 (54); 77 (68); 67 (71) |
| `cards` | 147 (36); 111 (46); 83 (51) | 149 (33); 111 (44); 101 (50) |
| `tariffs` | 144 (33); 124 (42); 126 (45) | 160 (31); 126 (40); 137 (39) |
| `limits` | 93 (55); 83 (70); 80 (72) | 83 (58); 88 (58); 88 (62) |
| our own | 131 (22); 188 (22); 201 (20) | 150 (25); 178 (25); 171 (25) |

Our own ledger lost only 10 runs in 100 there, and waiting cost it more than those. **So the queues are now used only while a fifth of the commits or more meet another call.** Both tables are from before that rule.
With it, on the same 8 cores, our own ledger gave 158 (21), 167 (24) and 187 (21), against 176 (21), 153 (25) and 185 (19) before; the first had a stall of 155 ms, which was not traced.
`statement` gave 79, 90 and 88, against 71, 67 and 73. It has not run on 32 cores.

## What failed

- `statement` first lost 23 runs in 100, and got slower. A check that no row is changed twice read the account again, from its leaf. All such reads now queue too.
- **Guessing that a new key is absent,** without a look at a leaf that writers are queueing for, gained nothing: `outbox` 77 with it and 81 without, `cards` 146 and 143, `audited` 43 and 45.
  The wait only moved to the commit. It is [a patch](../patches/guessing-that-a-key-is-absent.patch), and was on in the other rows above.
- The same commit stopped latching all leaves a second time in the places where they had just not been found. That was kept, and not timed by itself.

## What stands in the way

- **Processor time.** Most ledgers now keep 13 of the hub's 16 threads busy, so the limit is 14 workers ÷ the µs above: 62,000 for `journal`, and 200,000 for `tariffs`. More threads were not tried.
- **A value that is drawn after a hot row is updated,** as in `audited` and `outbox`. A draw must follow the commits of all who had that row's lock before, so the row is held from the draw to the commit,
  and a quarter of the hub's time in `audited` is that wait. Waiting only for their last draws is not enough: one of them may yet follow a third commit, whose draw was later.
- **The last leaf of a serial key** is latched for the whole of each commit. Waits for latches are 8 to 12% of the hub's time.
- Ranges are not read speculatively, so `append-only` gains nothing. Nor do batches of ten statements or more, which would all wait for each other.
- `cards`, `limits`, `statement` and `tariffs` had been [slower in pipelines than in 0.5.0](../checks/ledgers-beside-0.5.0.md). The first table has them above that release's best rounds, but not in turn with it, and the cause was not found.
- Single calls of *customers* wait 7 to 8 ms of their 14 for the log, and hardly conflict.

# A second reading of the last fixes of 0.6.0

An independent review ran fresh seeds, read nine fixes and seven changed tests, and brought speculative reads into the simulation of the whole stack.
The machine had a load of 60 to 160 on 32 cores throughout, so far fewer seeds ran than the 5,000 of each that were meant to.

## Fresh seeds

All ranges begin at 80577000. They ran in the tests' own build, on a5ca9c39.

| simulation | seeds | failed |
|---|---|---|
| `every_promise_is_kept` | 160 | **80577142** |
| `batches_have_a_serial_order` | 160 | |
| the seven others of `make simulate` | 120 each | |
| the sessions' `nothing_shows_of_a_write_that_is_refused` | 1,100 | |
| the five of the transactions' `speculation::` | 5,000 each | |
| `whoever_loses_at_its_origin…` and `a_load_that_has_waited…` | 60 each | |
| the new `nothing_rests_on_an_uncommitted_write_whatever_fails`, with the fix of aggregates below | 800 | |

**In seed 80577142 a tree's count of growth overflowed** in `Budget::take_due`, which stops the instance. No answer was wrong.
A handover gives the sum of what is being flushed and what has come since. An heir may be given a count twice, and takes the greater. But if its flush had begun in between, it kept both, and handed over their sum.
`a_count_that_comes_again_during_its_flush_does_not_double` overflows without the fix. An heir now deducts what it is flushing, and inherits at most a terabyte for a tree.

That this was the seed's path is inferred: the count was 1.5 × 10¹⁸, which is no wrapped negative number, and only handovers add counts to each other. The seed has only three deaths of hubs, but its trees turn hot 76 times. **The seed has not been replayed with the fix.**

## The fixes

| | what was looked for | found |
|---|---|---|
| 1d82f716, effects of guesses | Other effects before the commit. `setval`, signals and a reset of statistics need the origin or confirm their reads first. | nothing |
| ba322e67, memberships | On real processes, five ways to be in a group's role in an open transaction, with `REVOKE`, `DROP USER`, and a new user of the same name. None paid afterwards. `RENAME` is refused. | nothing |
| 1447641e, trees in doubt | A commit without a read of the version, and a version that comes back. On real processes 4,200 tables were created while hubs were killed, and hubs or disks paused; each is whole or absent, and `check` is sound. None got 08007, so only the simulator reaches the doubt. | nothing |
| ee6be3db, identifiers | 21 shapes of query on real processes | **An identifier left no outcome after any aggregate but `min`, `max` and `array_agg`,** such as `json_agg`. Mended, with three cases beside PostgreSQL. |
| c542bc29, suspended votes | Read: suspending and resuming use one condition, so they cannot alternate. | nothing |
| fe589c43, a busy hub | Read: it only withholds the early eviction, and the ordinary timeouts stay. | nothing |
| 20447c61, giving way | Read: only a transaction that can be replayed unseen gives way, and once. | nothing |
| e095a2f8, freed pages | Read: the bound on kept pages is as before. | nothing |
| 29306b04, unused marks | Read: a repair records a blank mark, which changes none, and leaves sheets in doubt alone. | A scrub does not count these repairs. Left so. |

## The changed tests

| test | verdict |
|---|---|
| `runs_that_are_made_together_are_zeroed_together` | **Weaker.** It passed when zeros, or stamps, were made to take turns. Both now fail it. Its old limit of time fails because a stamp takes 1.5 s there, and not because of checkpoints. |
| the planner of `policy/model.rs` | It follows the product's thresholds, and one test fails with the old planner beside the new pace. **But fast writes no longer ran without thrift,** as they do on tight disks: with no haste for deep trees, one test failed. All now run both ways, and three fail. No throttle, and merges at a twentieth of their pace, are caught too. |
| `an_outcome_is_final_and_true_when_large_work_has_the_busy_row` | **Weaker:** one payment was enough, and it met no planted bug. Now most seeds must pay over 30, and a load must have had the busy row. A sibling catches both bugs with that workload. It is still not required of every seed, as it first was. |
| `postgres_exporter_scrapes_without_errors_as_any_role` | **Weaker:** it no longer ran the exporter's defaults. It does again, and only the collector that the manual names may fail. |
| `whoever_loses_at_its_origin…` | Stricter. All 60 forced seeds reach the path, and 11 of the others. It has no planted bug. |
| `a_load_that_has_waited…` | Its limit went from 5 to 30 s, with six times the loads at once and slower disks. It catches its bug, but first in seed 25 of 256, so that still takes some luck. |
| the sessions' `speculation::` | It has had no other workload since it was committed. Each of 100 fresh seeds reaches both of its probes. |

The changes to the first four have had no second reader.

## Speculative reads in the whole stack

In `instance/tests/simulation/speculation.rs` twelve clients send chains of transfers, locking reads, guarded draws and failing writes to three rows.
Three times in each seed an instance is caught as it reads an uncommitted write, and one of twelve faults comes then. A seed without such a read fails. Half of the seeds go on to the usual faults, or those of hubs.
Every returned row must be a committed version, and no older than what had been answered before its call was sent.

It catches `SpeculativeReadIsTrusted` and `EffectsRestOnGuesses`. With `UsedColumnsAreIgnored` no row becomes hot, so it fails only for lack of such a read; the sessions' test judges that bug.

## Atomics

`lock_busy` only tries a mutex before it waits for it. The pool's `is_wanted` is written under the pool's mutex, and a stale look delays a polling worker by one slice. Speculation's atomics order only waits:
rows pass under a queue's mutex, and the commit compares them. None of these has `unsafe` code.

ThreadSanitizer had never run on this project. It needs the standard library's source, such as conda-forge's `rust-src` of the compiler's version:

```sh
RUSTC_BOOTSTRAP=1 RUSTFLAGS=-Zsanitizer=thread __CARGO_TESTS_ONLY_SRC_ROOT=DIR/lib/rustlib/src/rust/library \
  cargo test -Zbuild-std --target x86_64-unknown-linux-gnu -p conclave-transaction --test threads
```

It ran `pool` and `real` of the runtime, and `threads` of pages, trees and transactions: 16 tests, with 4,505 speculative reads in one run. All pass, and no race is in Conclave's code.
Every report is of tokio's `ScheduledIo`, which passes between threads through `epoll`; they were taken for false, and suppressed. The whole program, and so the lock table's use of `lock_busy`, was not run under it, nor was loom.

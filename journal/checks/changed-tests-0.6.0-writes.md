# Changed tests of 0.6.0: sustained writes

A second reading of d06e3d5b, 34d9061b, 7ca81328 and 9e536c73, by somebody who did not write them. The first two, and the ring's test in `redo`, only add tests.

| test | change | as strict? | now |
|---|---|---|---|
| The policy's model: its costs | A payment wrote 2,400 bytes at once. It now writes 950, and checkpoints are modelled by themselves. | **No.** That is nearer to the product, but a checkpoint's bytes no longer rise with the rate, and the log can take more of the disks. | The four earlier tests also run on `EVEN`, which has the old costs and no cap. They pass with the old assertions. |
| The same: a cap of 600,000 a second | It was added after the test of slow flushes had failed. | **No.** The old costs held the rate under 583,000, so the old test never saw a million either. But the cap hid a real failure: the leaves reach 104.5% of the cache. | Without the cap it is `known_issue_the_throttle_catches_a_million_payments_a_second_beside_slow_flushes`. |
| `depth_and_leaves_stay_bounded_at_any_offered_rate` | "Never throttled" held only up to 200,000 offered. | **No.** It is right for a log that can fill, but nothing then forbade needless throttling above that. | On `EVEN` it holds at every rate again. |
| `the_throttle_holds_payments_to_the_pace_of_slow_merges` | A known issue became a plain test. | Stricter. | It passes on both machines. |
| The three unit tests of the flushes' throttle | They call it through a helper. | Yes: the same inputs and figures. | |
| `expired_rows_are_merged_flat_out_only_while_no_client_waits` | 2,000 and 53 MB/s became 2,026 and 87. | **No.** The 87 is set by growth, which hid what is granted for expired rows. | The grant of 54 is asserted by itself. |
| `the_pace_follows_a_trees_growth_and_depth_and_not_its_size` | Three tests replace it, as the rule has changed. | All but the floor of 12 MB/s, which none asserted. | It has a test again. |
| `a_round_is_due_by_volume_by_a_filling_log_or_by_age` | One more argument. | Yes. | |
| `several_busy_logs_may_keep_more_than_one` | One log now begins a round at its own target only if rounds stay apart. That the round *ends* at that target was dropped. | The first is the new rule, and both sides of it are asserted. **The second was a loss:** a log that grew by 20 MB a second reached 1.2 GiB for no gain, against the manual. | The product is mended, and the old assertion is back. A round that began later may let its log grow in proportion. |

One thing has no test before or after: a round that is cancelled again and again used to hurry once one log and the dead ones passed 1 GiB. It now does so when all pass the total, or one nears its capacity.

## Three tests that failed at 9b5dd508

None of them was changed.

| test | cause | seeds that fail |
|---|---|---|
| `a_narrow_link_is_kept_busy_with_a_short_queue_and_a_long_one_is_filled` | The window counted all that had ended since the last admission *before* its span. A stall of 2 ms is nothing beside 300 ms, but 5342ba23 made the sweep's queue 4. It now counts only that interval's part within the span, and at least one admission. | 83 of 100 before, and none after. |
| `a_member_that_alone_is_slow_in_a_recovery_is_evicted` | An old fault, which the test's two seeds had missed. It went between 9b5dd508 and 4584fc91, where 88163547 keeps rival ballots from spoiling each other on slow devices. That commit was not tried by itself. | 12 of 17 at 2ce8a417, 11 of 15 at 9b5dd508, and none of 500 at 4584fc91. |
| `flushes_catch_up_although_a_thousand_clients_are_missing_the_cache` | The product passed, but so did the planted `FlushHasNoPrecedence`, in its one seed: a flush got through in time without precedence. Why was not traced to a commit. | At 4584fc91 the test passes, and the planted bug is caught in 40 seeds of 40, with over 5,000 misses against a limit of 80. |

# An independent review of polling, smaller rounds and replicas of before-images

It covers decisions [1040](../decisions/1040-why-open-transactions-were-slow.md), [1041](../decisions/1041-a-round-asks-the-quickest-majority.md) and [1080](../decisions/1080-replicas-of-before-images.md).
All ran as real processes, on one overloaded machine. No loss and no wrong answer was found. Planted faults showed that the checks of stale reads and of changed reports can fail.

| tried | outcome |
|---|---|
| Reads, in open transactions and alone, beside paused and evicted instances. Vote disks were paused with them, stuttered, were restarted and were removed. | None of 99,000 was stale. All 152 that waited for an instance to wake got an error. |
| 2,480 cancels and timeouts at random moments of writes of 1 to 9,000 rows, and of `COMMIT` | The 516 that got 57014 left nothing, the others left all, and no later statement was cancelled. |
| Many short statements that together outlast `statement_timeout`, forwarded | They pass. On a row that others keep changing some got 57014, since a statement's runs share its time. |
| Nine idle processes, on 1, 2 and 8 cores | 0.10 to 0.18 cores, as before, also just after a conversation. |
| Quotas of 2 and 4 cores for the whole cluster | Never throttled, and no slower beyond the noise. |
| Reports, cursors, a slot's snapshot on other instances, large copies, `check` and backups, beside payments, deletions, changed keys and long values. Over 50 kills, pauses and drains of up to three instances, with spills and flushes; one run at level 5. | Each showed one instant or got an error. |

The machine had no idle processors, so polling was forced for the quotas and for one run of the reads, by a false `/proc/stat`. Pollers then still gave way to other work, so a quota on an idle machine may yet be used up.
Suspended vote slots were not tried: a round does not look at them. One backup that was held to 8 MiB/s outlasted the script's wait, and its cluster; eight others ended, and the last of each of five runs was restored.

## Whole payments

*Customers* on eight busy cores, in turn, books verified. The new program also has the other changes of that day. The last pair ran under a profiler.

| a second | before | after |
|---|---|---|
| 256 connections | 45,585; 45,592; 46,896; 51,780; 52,221; 51,773; 43,287 | 43,551; 44,566; 46,920; 50,310; 47,618; 54,189; 44,555 |
| 16 pipelines of 64 | 185,408; 175,808; 196,544; 136,128 | 159,765; 158,912; 191,573; 140,378 |

That is 2% and 6% less, and less than the runs vary. In a profile spinning takes 0.2% and the pool no more than it did. The log's share has grown from 0.9% to 3.6%, with its packing by column.

## Changed tests

| test | verdict |
|---|---|
| `a_report_outlasts_an_idle_instances_death` | Stricter: it compares the answers. |
| `a_check_outlives_an_instance_and_compares_no_sums_of_two_snapshots` | As strict. The old runs stay, and new ones lose the snapshot. |
| The rig of `transaction/tests/simulation/snapshots.rs` | It asserts the same, but without replicas, which the product has. `replicas.rs` and the runs above have spills beside them. |
| `whoever_loses_at_its_origin_goes_to_the_hub_and_takes_effect_once` | It reached its path in one seed of six, and had been given 64 seeds for that. Those runs stay. Sixteen more force the path, and each must reach it. That change has had no second reader. |

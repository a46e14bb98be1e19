# A drain stalled payments for more than its quarter of a second

**How it showed.** In every audit beside the trades or large work: 0.27 to 1.0 s.

**Most of it is not the drain.** Two audits of nothing but drains, on a machine at a load of over 100, were broken down by the second. Beside the trades the
longest payment during a drain took 0.30 to 0.64 s, and in the seconds with no drain or join up to 0.9 s. In the simulator, where
processors are free, the longest of nine clients' interactive transfers takes 12 to 19 ms, and 11 to 30 ms through a drain (24 seeds).

**Three stalls were its own.**

| cause | fix | test, which failed before |
|---|---|---|
| An interactive transaction stayed on a hub that was draining. It took hot pages back from the heir for 2 s, and was then stopped, with its rows, until that hub had gone. | Its next statement goes to the heir, which runs it again, as after a death. | `stalls::a_long_transaction_follows_a_draining_hubs_role` |
| Whoever waited in a queue of the old hub noticed its departure only at the next look, up to 0.2 s later. So did the queues that a dead instance held up. | A new view brings the look forward. | `stalls::a_waiter_for_a_row_waits_only_for_its_holder_when_the_hub_has_left` |
| A member whose heartbeats are late learns of an epoch from its peers. They told it only after 0.5 s, and all waited for it. | They tell it at once, if it says that its heartbeats are late. | `lanes::a_drain_keeps_its_bound_while_all_heartbeats_are_late` |

**Afterwards.** With light payments and no trades, five drains of real processes stalled them for 0.07 to 0.12 s. Drains beside the trades were not measured again.

**Left.** On saturated machines the bound is still missed, since a request that meets the change of hub makes some more trips than others. That is in the README.

**Cost.** A transaction that moves is run again, and loses its places in the old hub's queues a moment before they would have gone anyway.

## On cores that are not saturated

An independent review repeated the audit's drains with one or two clusters on ten cores, where four had missed the bound in 18 of 22.

| beside | drains | longest stall |
|---|---|---|
| payments and lists | 20 | 0.03 to 0.18 s |
| every trade | 13 | 0.06 to 0.23 s, and once 0.256 s |
| large work | 10 | 0.05 to 0.22 s, and once each 0.26 and 0.28 s |

The three misses were traced in the record. That beside the trades met the drain's first epoch while a column was being added. Such moments were the slowest of these drains:
the leaver's sessions then drop their temporary tables, and all wait for each change of schema. The next was a request on an instance that was loading 24,000 rows, and ended within 5 ms of that load. The last came 13 s after the signal,
while the hub was still waiting for its standby, and before any epoch had marked it. In the saturated rounds with large work, the slowest payments of a drain were spread over all its length,
and those of the 2 s before it took as long, 0.29 to 0.54 s. No timer or wait of the drain's own was found, and nothing was changed.

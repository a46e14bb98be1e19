# A narrow link stopped a standby for good

**Who found it.** An independent test of the standby cluster, on 0.6.0.

**How it showed.** With a backlog of 12 MB and a link of 6 Mbit/s, `standby follow` carried the same 8 MiB again and again, and kept saying that it was relaying.

**Cause.** Each request had a fixed 10 s. The look with which each new attempt begins then passed for a recovery, so the trouble was never printed.

**Fix.** All requests that carry rows go through `Pair::carry`. Each gets twice the time that the last one took, and twice as much again if that runs out while both clusters still answer. Only a delivery counts as relaying.

The same look hid every other lasting trouble, such as a standby without room, for which `follow` fetched 810 MB in 25 s. It now says so, and pauses for up to 5 s between attempts.

**Tests.** `switchovers::a_backlog_gets_through_a_link_that_takes_long_over_each_delivery` and `a_relay_that_can_deliver_nothing_keeps_saying_so`.

An independent test of the fix found that `follow` still hid a load that lacked room, since each attempt staged its slices again. After an error, only an advance now counts as a recovery (`a_relay_keeps_saying_that_a_load_does_not_fit`).

# One slow link, or half the instances slow, stalled all payments

**How it showed.** With round trips of 0.8 s between the hub and one other instance, payments stalled for up to 19 s. With two slow instances of four, nothing was done either.

**Cause.** A node was slow only beside the median of the others, and went only while most were well. Neither end of one slow link is slow to most peers, and when half
are slow, so is the median.

**Fix.** Links are judged by themselves (`verdict/links.rs`), by their *quickest* recent answer in both directions: load delays some answers, and a slow link all.
A link is slow at ten times `slow_instance_ms`, or at twice if one end is slow to the disks too, provided that the timers of both ends are punctual and that some
other way is five times quicker. Ends are dropped until no slow link is left, and stay out while it is slow. A node whose own timers are ten times late is slow
beside any one that is punctual. The slow go as long as one member is well, and those that went together rest together.

**Failed attempt.** Twice the limit for every link. That evicted one end of a link of 40 ms, which only lengthens a payment.

**Tests.** `links::one_end_of_a_slow_link_goes`, `the_quick_nodes_go_on_although_half_or_more_are_behind_slow_links` and
`the_steady_nodes_go_on_although_half_or_more_run_in_fits` failed before the fix. With real processes, `slow-link-between-two` now stalls payments for 1.0 s.

**Cost.** A healthy instance can lose its seat for a link that is not its fault. Heartbeats are a few bytes longer for each peer and disk: protocol 34.

# A slewed clock swaps commits

While NTP slewed one instance's clock by 0.3% or more, the feed gave commits before others that had been answered earlier. They shared no page, and were of different instances.
The steady time ran on `CLOCK_MONOTONIC`, and the simulator had only ever made clocks jump. It now [runs on the raw clock](../decisions/820-the-raw-clock.md).

Test: `unrelated_commits_keep_their_order_while_clocks_are_slewed`, which also catches the planted `SteadyTimeIsSlewed`.

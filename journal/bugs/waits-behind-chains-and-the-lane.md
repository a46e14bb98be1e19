# Waits behind chains and the lane, and homes that flapped

Found by an independent review, before any release had them. Each test failed before its fix. None lost data or answered wrongly.

| fault | measured | fix | test |
|---|---|---|---|
| The queue was fair, but a chain kept its worker for 50 ms, and its thread for 16 calls of any length. | Beside 48 pipelines of another role on 4 threads, a quiet one's median was 28 or 62 ms, against 12 or 15 with 0.2.0: one run each. Simulated, 49 ms against 14 alone. | A chain pauses every 0.5 ms, and ends after 2 ms if another role waits. To give up only its seat would have let all the busy role's chains begin. | `a_long_chain_makes_way_for_another_role` |
| A slow transaction kept the lane. Every other wide one waited 250 ms for it at each conflict, and then ran with no lane. | | Whoever has waited that long takes its place away. | `a_slow_transaction_loses_its_place_in_the_lane` |
| A call that was declined, or sent again, began its `statement_timeout` anew. | 62 ms for a timeout of 40. | It counts from the first sending. | `the_timeout_of_a_declined_call_counts_its_time_in_the_chain` |
| The origin describes a chain's portals, so the hub's bound on answers missed that. | 500 descriptions of 500 columns in one write. The limits allowed tens of MB for each connection. | A chain ends after 8,192 columns. | `a_chain_describes_a_bounded_number_of_columns` |
| Groups were joined above 5% of crossing, and parted below it. | 20 moves in a minute, with crossing between 4% and 6%. Now one. | They part below 2.5%. | `ledgers_that_cross_now_more_and_now_less_than_the_limit_stay_together` |

# A default's draw dropped a reservation, and a draw failed a later look

**Found by** an independent test of the fixes for sequences. 0.6.0 has the first.

**How it showed.** `nextval`, an insert whose default draws, and `setval(first + 99)` reserved another session's value. And after any `nextval`, `setval('s', (SELECT last_value FROM s) + 100)` got 40001 if another had drawn.
By reading, a default's draw also dropped a block that an advisory lock carried from one transaction to the next.

**Cause and fix.** See [1460](../decisions/1460-what-a-setval-goes-on-from.md).

**Tests** (`reservations`). `only_the_draw_of_another_fails_a_reservation_whatever_lies_between_the_two_calls` tries every pair of steps, in one transaction and under a lock.
`a_setval_that_is_written_to_go_on_from_a_look_reserves_nothing_of_an_earlier_draw` and `a_large_load_with_serial_keys_may_lie_between_a_nextval_and_a_setval` keep valid work going.

**Cost.** `nextval`, a load and `setval` now get 40001 if another session draws in between, as they did without the load.

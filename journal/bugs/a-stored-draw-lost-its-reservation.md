# A reserved block was handed out twice

**Found by** an independent test of clients.

**How it showed.** A procedure called `nextval`, stored the value, and called `setval` 99 further on. About 45% of another session's values lay in those blocks.

**Cause.** A run forgot a draw once any stored row had that integer, or any bulk change had followed. A default's draws were never noted. The `setval` then had no guard.

**Fix.** Stored rows no longer matter, and a default's draws are noted too. Only those of a bulk change's defaults are forgotten, since no pause may last through a load. The manual says so.

**Tests.** `a_block_is_nobody_elses_whatever_is_stored_between_the_two_calls` and `a_block_is_reserved_even_if_its_first_value_is_stored_before_the_setval`.

**Cost.** A transaction that inserts a serial row and then moves the sequence on is retried if others have drawn in between, or gets 40001 if the insert has been answered.
A default's first draw reads the monotonic clock. Stored rows are no longer searched for drawn values.

An independent test of the first fix found two more cases, which this one covers: a block of one set the sequence back, and a stored draw under an advisory lock guarded nothing.
Their tests are `a_block_of_one_does_not_set_the_sequence_back` and `a_stored_draw_under_an_advisory_lock_reserves_no_value_of_another`.

The guard for a default's draws was [undone](what-a-test-of-the-lock-fixes-found.md).

# The bench overlooked a drain's 57P01

`no_outcome_is_unknown_while_instances_are_restarted_removed_and_added` counted 13 resends on a busy machine. The instances' logs showed clean drains.

A draining instance answers a request, sends 57P01 and hangs up. If both came in one read, the 57P01 stayed in the bench's buffer. Since the bench has
pipelines, it read the socket before its buffer, so the next request met the end of the stream and was counted as unknown. It now looks at its buffer first.

Found by reading. The failure was not reproduced, so this may not be its only cause.

# Floods on other channels still closed a listener

**Found by** [the first mend](a-role-closed-every-listener.md).

**How it showed.** A listener in a transaction got 54000 after 16 MiB on other channels, if those were thousands, or if one notification of its own was waiting.

**Cause.** Nobody read the queue for it meanwhile, and the notes on what was trimmed are by hash.

**Fix.** Each listener has a *scout*, a task that follows the queue once the listener is 256 KiB behind, and keeps up to 1 MiB for its channels, from its role's memory.

**Left.** Any role may notify any channel, so 16 MiB on the listener's own still close it. To refuse senders instead, as PostgreSQL does at 8 GB, would let any listener stop all senders.

**Cost.** A listener in a transaction has the end of the queue read ten times a second.

**Tests.** `a_flood_on_thousands_of_other_channels_closes_no_listener`, `a_listener_in_a_transaction_hears_all_that_came_amid_a_flood` (session).

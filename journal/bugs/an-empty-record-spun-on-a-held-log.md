# An empty record spun while the log was held

**How it showed.** Two simulations never ended; one was seed 7 of `calm::nothing_is_refused_without_a_cause`. Every sample of their stacks was in `Forest::commit`,
called by the last flush of a scratch tree.

**Cause.** That flush can have no rows, and a scratch tree's record has no commit header, so its size was zero. When the log gave no room, as while a backup holds it,
the commit asked to be provided with zero bytes. That means "nothing to wait for", so it tried again without yielding. In a real process it would keep a thread busy until the log gave room.

**Fix.** A record's size is at least one.

# The cached values of an instance ran backwards between its sessions

**Found by** an independent test of [an earlier mend](a-cached-sequence-ran-backwards.md).

**How it showed.** With `CACHE 20`, a session drew 56 after another of its instance had been answered with 62. PostgreSQL promises no order between sessions, but our manual did for an instance.

**Cause.** Work on a hub drew from the master, beyond what its origin had cached.

**Fix.** No instance keeps values, so all draws are in order whatever `CACHE` says. Emptying the cache when a hub's answer arrives was the first idea, but a session can read the other's row before that.
The cache had had three such bugs, and forwarded work, which is most payments, no longer used it. A master still ends its term at a `setval` if an instance of an earlier release has cached values.

**Cost.** A statement that runs on an instance other than the sequence's master takes a round trip for its first draw, as it does without `CACHE`.

**Test.** `sequences::an_instances_cached_values_rise_wherever_its_sessions_run`.

# A cached sequence ran backwards

**Found by** an independent record of clients, on 0.4.1. With `CACHE 20`, one session got 261 and then 184.

**Cause.** Sessions that found the instance's cache empty together each fetched a block, took its first value, and queued the rest. Later draws took from the oldest block.

**Fix.** The cache is one block, and one session at a time fetches the next. A draw that goes past the cache replaces it.

An independent test of that fix still saw a session go back: its payments drew from the hub's cache. A hub now draws past its cache, and so does a session whose last value is beyond its instance's.
Emptying that cache each time would skip n values for each payment. **Still open:** another session of that instance may then get a lower value, as in PostgreSQL
(`known_issue_an_instances_cached_values_rise_wherever_its_sessions_run`).

**Cost.** An instance draws at most n values in a round trip.

**Test.** `order::an_instances_draws_from_a_cached_sequence_are_in_order`, `a_sessions_cached_values_rise_wherever_it_runs`.

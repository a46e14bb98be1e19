# A cached sequence ran backwards

**Found by** an independent record of clients, on 0.4.1. With `CACHE 20`, one session got 261 and then 184.

**Cause.** Sessions that found the instance's cache empty together each fetched a block, took its first value, and queued the rest. Later draws took from the oldest block.

**Fix.** The cache is one block, and one session at a time fetches the next. A draw that goes past the cache replaces it.

**Cost.** An instance draws at most n values in a round trip.

**Test.** `order::an_instances_draws_from_a_cached_sequence_are_in_order`.

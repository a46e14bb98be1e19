# An effect outside the transaction was denied

**Found by** an independent review: 13 of 36 slot functions that met a pause of 4 s got 57P03, and had taken effect.

**Cause.** An eviction drops the future of a request. The session then chose between 57P03 and 08007 by the transaction's own commit alone.
The slot functions checked their membership after the change, but that check was dropped with the rest, and did not cover the statements after it. `setval` and signals had no check at all.

**Fix.** Each of the three sets one flag of the request first. Both places where an error leaves for the client turn 57P03 and 57P01 into 08007 if it is set. The slot functions' own check is gone.

Other errors stay as they are. After 22012 or 40001 PostgreSQL keeps a `setval` or a new slot too, and 08007 would close the connection with no fault.
An effect that an earlier request has answered does not count: its client knows.

**Also.** `pg_replication_slots` listed a slot from the moment that its name was reserved, so after a 57P03 the list, and a second attempt's 42710, spoke of a slot that never came to exist.
A slot is now listed only once it has a position. A second creation waits for the first one's outcome.

**Tests.** `a_request_with_an_effect_that_no_rollback_undoes_is_not_said_to_have_had_none`, `a_slot_exists_only_between_the_commits_that_make_and_drop_it`,
and `a_slot_is_as_its_client_was_told_after_a_drain_or_a_pause`, which has the SQL functions beside the pause again.

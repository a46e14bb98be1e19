# A hub that died just after a checkpoint left outcomes unknown

**How it showed.** Once other fixes had changed the seeds' courses, seed 15 of `clients_of_survivors_learn_their_outcomes_when_the_hub_dies` left four
payments of one survivor unknown. Entry 63 had foreseen it. No data was wrong.

**Cause.** An origin searches a dead hub's log from the last position that it had heard of when it sent the request. Without recent replies that was
up to 250 ms old, and a checkpoint had cut the log beyond it, although the requests were sent after the cut.

**Fix.** The hub tells every member where it is cutting, before it does (`Placement::announce_cuts`), and an origin keeps the greatest position.

That left a request that was already in flight at the cut. But a cut only lets its stretch of the ring be overwritten, and until then the blocks still name their life and place.
So the search now passes the cut, and a retirement too (`Recovery::notes_of`). If some of it has been overwritten, only the requests that are as old as that are unknown, not all of their origin's.

**Test.** `ledger::a_hub_that_dies_just_after_a_checkpoint_leaves_no_outcome_unknown`. The test that found it is unchanged.
`dead_origins::a_request_in_flight_at_a_checkpoint_has_a_known_outcome_if_the_hub_dies` was an expected failure before. `a_search_for_notes_says_how_much_of_the_log_was_overwritten` laps the ring.

**Cost.** One small message to each member for each checkpoint.

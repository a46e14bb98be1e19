# A hub that died just after a checkpoint left outcomes unknown

**How it showed.** Once other fixes had changed the seeds' courses, seed 15 of `clients_of_survivors_learn_their_outcomes_when_the_hub_dies` left four
payments of one survivor unknown. Entry 63 had foreseen it. No data was wrong.

**Cause.** An origin searches a dead hub's log from the last position that it had heard of when it sent the request. Without recent replies that was
up to 250 ms old, and a checkpoint had cut the log beyond it, although the requests were sent after the cut.

**Fix.** The hub tells every member where it is cutting, before it does (`Placement::announce_cuts`), and an origin keeps the greatest position.

**Left.** A request that is already in flight at the cut, and whose hub dies before it answers, still gets 08007, and so do the other
requests that its origin has with that hub. Closing that means that a checkpoint waits for the origins, which a full log would turn into a deadlock.
`known_issue_a_request_in_flight_at_a_checkpoint_is_unknown_if_the_hub_dies` shows it.

**Test.** `ledger::a_hub_that_dies_just_after_a_checkpoint_leaves_no_outcome_unknown`. The test that found it is unchanged.

**Cost.** One small message to each member for each checkpoint.

# One query aborted the hub, and whoever ran it next

**How it showed.** In an independent review a role with no grants aborted two of three instances with `make_interval` on
`4294967295::oid::regclass::int`, beside an update of a hot row.

**Cause.** That cast did not wrap, so an `integer` had 32 bits without a sign, and overflowed. The statement was forwarded before
its rights were checked. And the origin took the hub's death for bad luck, and went on to the next hub, and then ran it itself.

**Fix.** The cast wraps. `Plan::predict` checks the rights first, also those of the routines that run as the role, and otherwise
nothing is evaluated, fetched or forwarded. A hub that panics in a request stops that thread, tells the origin from another, and
then aborts (`forward::blame`); the origin still looks in its log, and gives XX000 if nothing was committed. Failing every request
of a dead hub was rejected, since thousands are innocent. A hub that runs out of stack or memory says nothing, so a role's request
fails with 57P03 once two hubs have died under it.

**Test.** `hostile::a_request_that_panics_stops_one_instance`, with the planted `PanicOnRequest`;
`rights::nothing_is_forwarded_for_a_role_that_may_not_run_it`; `stored_types::no_value_passes_for_one_of_another_type`.

**Cost.** A panic in forwarded work ends the process a round trip later, or two seconds at most. A role gets 57P03 after two hubs'
deaths, where it got a third try. A routine with a branch that its role may not run is never forwarded. The mesh has a new call.

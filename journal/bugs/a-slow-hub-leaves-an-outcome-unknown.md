# A hub that was slow, but alive, left outcomes unknown

**How it showed.** The audit saw three small transactions get 08007 with no fault, on a saturated machine. In the simulator, an `UPDATE` that needs
24 reads of half a second each on the hub got 08007 in every seed.

**Cause.** Each of the hub's waits had a limit, but their sum had none. The origin stopped waiting after 9 s, and could not know whether the hub would still commit.

**Fix.** A request carries the time that its origin has left, less half a second for a commit to become durable. The hub counts that from the request's arrival.
If it has not applied the commit by then, it gives the request up and says so, and the client gets 57P03: no effect. Safety does not rest on those clocks. If the word comes late,
the outcome is unknown as before.

**Test.** `bounds::a_hub_that_is_slow_but_alive_leaves_no_outcome_unknown`, which failed in 4 seeds of 4 before.

**Left.** A hub whose threads get no processor for that last half second, or whose log takes longer than that for a commit applied just then, still answers too late.

**Cost.** Two bytes in each request (protocol 34). A request that the hub would have ended between 8.25 and 8.9 s is now refused.

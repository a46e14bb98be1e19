# One role's dear calls took the hub

**Found by** [a review](../checks/review-of-chains-and-homes.md).

**How it showed.** By reading: roles got equal numbers of calls, whatever each cost.

**Cause.** The queue must choose before it knows the cost, and never learnt it afterwards.

**Fix.** A worker times each request. Beyond 0.1 ms, its line is charged a further call for each 25 µs. So roles share the hub's time, and their throttles need not hear of it.

**Cost.** Two readings of the clock for each request. A worker that loses its processor costs its role up to 5 ms.

**Tests.** `a_roles_dear_calls_get_no_more_than_its_share_of_the_hubs_time` (real processes: 28 cheap calls for each dear one, and 1.2 before); `dear_calls_get_no_more_of_the_time_than_cheap_ones` (routing).

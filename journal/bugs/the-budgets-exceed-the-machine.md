# The budgets of memory could add up to more than the machine has

**How it showed.** By reading. The cache was to get all but 4 GiB of the machine, and the clients' budget is a sixteenth of the cache beside it: 12 GiB for 192.
A few large sorts, or any role, could have had the kernel kill the instance.

**Fix.** At its start an instance reads how much memory the machine and its control group have, and cuts the clients' budget to what the cache and 3 GiB leave,
but not below 384 MiB. operations.md now advises a cache that leaves room for the whole budget.

Rejected: refusing to start, since a trial cluster on a small machine never fills its budgets.

**Test.** `settings::the_clients_get_no_memory_that_the_machine_lacks`.

**Cost.** On a tight machine, reports spill sooner.

**Left.** The 3 GiB are an estimate, and several instances on one machine each count all of it.

# An advisory lock outlived its session for good

**How it showed.** Seed 7 of `tickets::no_client_can_tell_that_its_transaction_ran_twice`, once other changes had shifted its course: a `LOCK` waited for 40 s, with
nobody else left. The lock's row still named a session that had ended. Its instance had lost the vote disks for a moment, and had not been evicted.

**Cause.** An instance without contact takes the engine from its sessions, as after an eviction. They forgot their locks without releasing them, since an
eviction voids them. So every later `LOCK` of that table, or migration tool, waited until that instance was restarted.

**Fix.** They are released. After an eviction that does nothing.

**Test.** `waits::the_locks_of_an_instance_that_stops_serving_and_is_not_evicted_are_released`.

**Cost.** None.

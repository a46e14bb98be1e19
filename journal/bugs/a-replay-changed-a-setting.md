# A replay changed a setting

**Found by** an independent test of replays. A routine called `set_config` with a value that it had read, another client changed that, and the commit kept the new value.

**Cause.** Settings were in no answer, and not in the sum of writes.

**Fix.** `set_parameter` adds each to that sum, so the commit gets 40001. It costs a hash for each `SET` of an open transaction.

**Test.** `answered_writes::the_same_values_are_not_taken_for_the_same_change`.

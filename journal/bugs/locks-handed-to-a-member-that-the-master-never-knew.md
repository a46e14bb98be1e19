# A row stayed locked for a member that the master had never known

**How it showed.** Seed 1 of `unsparing_loss_of_writes_without_a_mirror_is_never_silent` hung on a payment, after unrelated changes had given it another history. `pg_stat_activity` said that a session of a dead instance blocked it.

**Cause.** A hub hands an open transaction's locks to its origin after each statement. That origin had been evicted, and the statement ended seconds later, when a damaged page could be read again.
A master frees what is handed to a member that it has forgotten. But it forgot only those whose eviction it had seen, and this master was the origin's next life. The lock stayed until the next change of master.
The last step was inferred from the code and the log.

**Fix.** A service is told the last view that all members have, which knows every life that has ended. That replaces two sets of members, one of which only grew.

**Tests.** That seed passes with only this change. `a_joiner_forgets_those_that_were_evicted_before_it_came` checks what a joiner is told. No test forces the whole race.

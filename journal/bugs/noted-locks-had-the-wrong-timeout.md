# A noted lock was waited for under another statement's `lock_timeout`

**Found by** an independent test of the path of a payment. 0.5.0 has it too.

**How it showed.** `SET lock_timeout = '300ms'; UPDATE …; RESET lock_timeout` as one request waited for as long as the row was held. A limit that was set for a later statement failed an earlier one.

**Cause.** A whole transaction only notes its locks, and waits for them at its commit, with the settings of that moment.

**Fix.** The noted locks are made real before `lock_timeout` changes.

**Cost.** None if it is set before the first write. Otherwise the transaction holds real locks from there on.

**What is left.** The waits of several statements still count against one timeout, at the commit and on a hub. A hub would have to say in which step it waits. That is a known issue, and was not attempted.

**Test** (session, `waits`). `a_noted_lock_is_waited_for_under_the_timeout_of_its_statement`.

# A crowd's calls all timed out

**Found by** an independent test of overload.

**How it showed.** 400 connections of one role sent calls that compute for 20 ms, with a `statement_timeout` of 1 s. In three runs of 10 s, 0, 0 and 1 of 4,000 succeeded. Twelve connections got 762.

**Cause.** Such calls are too long for a hub's queue, and run in their sessions. Their role's gate gave each a slice in turn, so all got a part of what they needed, and none got all of it.

**Fix.** Once a request of a role that is held back has timed out or been cancelled, a few newcomers at a time get every other turn of that role (`wire/src/throttle.rs`).
One loses that after 2 s of computing, or when it waits for 50 ms. The role's share of the gate is the same.

Serving the oldest first was not built: the oldest is about to time out, and the others would not hear of their timeouts meanwhile.

**Test.** `throttle::tests::a_crowd_whose_calls_time_out_still_gets_some_done`, in which 22 calls of a possible 1,000 ended without the fix. In one run of the original case, 213 calls now succeeded, and 673 without a timeout.

**Cost.** While that lasts, the role's other requests go at half the pace.

**Left.** By reading, the administrator's sessions can still all time out so: they have no gate, and share the processors evenly, as PostgreSQL's do.

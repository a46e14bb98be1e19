# A long query used up the timeout of the statement before it

**How it showed.** By an attack on [the fix for other reruns](rerun-uses-up-an-earlier-timeout.md). With a timeout of 3 s and nobody else connected,
`SELECT pg_sleep(2); SELECT count(*) FROM big` got 57014.

**Cause.** A query that proves long has the message run again on a snapshot, and a write after it has it leave that. Both look like conflicts, so the earlier statements were charged twice.

**Fix.** The other statements are forgiven whenever the lost run or the next is on a snapshot, unless it was a draft already.

**Test.** `a_move_to_a_snapshot_or_off_it_costs_earlier_statements_nothing`, seen to fail.

**Cost.** A message may take its timeouts again for each snapshot that it loses.

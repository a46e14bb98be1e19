# A lost transaction took its `setval` with it, and its values were given again

**How it showed.** `BEGIN; CREATE TABLE …; SELECT setval('s', 2); SELECT nextval('s')` showed 3. After a cancel, a disconnection or
the instance's death, another client was given 3, and could be while the transaction was still open. So could the values of a block
(`setval(nextval + 99)`), those that a whole transaction streamed or showed before an error, and `currval` after a timeout.

**Cause.** The fix for [lost-run-restarts-a-sequence](lost-run-restarts-a-sequence.md) let a `setval` of large work count in
the run's memory until the end, and draws after it too. Nothing durable stood behind what the client was shown.

**Fix.** No answer leaves before the commit while values rest on a pending `setval` (`secure_values`, at both places where answers
leave). It is carried out first, as in a small transaction, and the run is repeated with ordinary draws. One that nothing rests on
stays pending, so a restore with a thousand of them still runs once. A transaction that cannot run again takes its values from
the sequence's row before it shows them. A `setval` back whose draws pass the old place is now guarded at the commit too, and one
that went onwards when it was first called never goes back in a later run.

**Rejected.** Only advancing the row: after `setval(max(id))`, an instance's stock still holds the next values.
The first version judged which way a `setval` goes before it gave back the stock, so a block within the stock passed for a move
back and was not reserved (`a_block_within_the_stock_stays_reserved`).

**Test.** `sql/tests/simulation/shown_values.rs`; all but `loads_survive_the_setvals_between_them`, which guards the fix, were seen
to fail. `values_that_a_pending_setval_skips_go_to_nobody_else` demanded 40001 for the reserver; now it keeps its block and commits.

**Cost.** A large transaction runs once more for each sequence that it sets and uses again, or had used. One that cannot run again
gets 0A000 for a draw after a `setval` back. Forwarded draws have a new field, so the protocol's version is raised.

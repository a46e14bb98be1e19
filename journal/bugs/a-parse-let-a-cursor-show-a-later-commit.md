# A `Parse` let a cursor show a later commit

**Found by** an independent test of the work on replays.

**How it showed.** A cursor over a row that its transaction had updated, in bulk or deferred, showed 1050 for 1000. In between, the client had prepared a statement on a table that was made meanwhile.

**Cause.** That `Parse` caused a replay. Whole rows were not compared if the new steps could read nothing, even though the transaction stayed open, and the new rows were then adopted.

**Fix.** The comparison is left out only if the request also ends the transaction.

**Cost.** Such a `Parse` gets 40001.

**Test** (session, `later_commits`). `nor_do_they_after_a_replay_for_a_mere_parse`.

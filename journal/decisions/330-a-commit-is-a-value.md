# A commit is a value

**The problem.** Validating and applying were private methods of `Transaction`, which had methods in 18 files. Nothing could commit work that it had
not run itself, so a hub could not take commits in batches, and batches of inserts had a server of their own in the SQL layer.

**Chosen.** A `Proposal` holds reads, noted locks, writes, runs and the request. `Committer::commit(&mut [Proposal])` latches, validates and applies each,
and never waits. What it cannot do comes back as an `Obstacle`, which the proposal's owner overcomes. A batch is a proposal that `routing` sends to the owner of its rows.

| option | why not |
|---|---|
| An asynchronous committer that fetches leaves and waits for locks itself | One proposal's wait would hold up all the others in the slice. It would also need the claim, the stopwatch and the read path, which are most of a transaction. |
| Building a proposal from the transaction at its commit | A copy for each payment, and again after each obstacle. The proposal lives in the attempt instead. |
| One redo record for the whole slice | The hot path's prototype gained from that only without hot rows. The format allows it: a record may have many headers, and a position has an index. |

None of these was built. Every caller but one test passes a single proposal.

**A trap.** Spare pages and room in the log were local variables, and so were given back when a commit was cancelled. Inside the proposal they would have outlived
that, and an idle transaction could have kept room in the log. A guard now withdraws them.

**Not through the committer.** The registry's rows, and the leaves of a fresh tree that only its maker knows, have nothing to validate. They go straight to
`Latched::apply`, which gives them a header and a position too.

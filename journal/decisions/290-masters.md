# One layer of masters for locks and sequences

**Problem.** A lock that excludes, and a sequence that is in order, each need one member that decides. Both must outlive that member's death, drain
or replacement, and the hard part is the same: nobody may go on trusting the old one once the new one serves.

**Decision.** `crates/masters`. Every change is a commit that begins a term, and a roll call of all members. A service supplies four callbacks.
The options below were reasoned about; only the chosen ones were built.

| question | chosen | rejected, and why |
|---|---|---|
| Where are masterships stored? | A tree made on first use. | A new fixed tree: older databases have no page for it. The root tree: every transaction reads its first leaf, so each move would recall that from all instances. |
| How does a joiner miss no term? | Members tell each other of each view, and a joiner reads the rows once all have one with it. | The taker asks the vote disks whether its view is the latest: a round to the disks on the path of a hub's failover. The exchange of views is needed anyway, to know when nothing can commit for an evicted member. |
| Who commits a change? | Anybody, naming anybody. The master learns of it from the first report, and reads the row. | Only the taker: a drain would need a request to the heir, and a retry if that dies. |
| Terms | One counter for all domains, so a vacant domain needs no row. | One for each domain: the rows of dropped tables would stay for ever. |
| Cold starts | Rows carry the start's random number, and older ones are void. | Treating all masters as dead: after a restore, members' names repeat. |

**A wrong guess.** Random faults with clients on three mutexes were expected to catch all four planted bugs. "Accept an old term" survived 64 seeds, and 64 more
with a slow link. It needs a grant in flight, a move, and a third client, within one delay. It was caught once clients crowded on one mutex, and a master handed
over just after releasing.

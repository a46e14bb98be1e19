# Sequences count at a master

**Problem.** Each instance kept a stock of values, so keys went backwards between instances: one client made 600 deposits of 1, each on the latest entry, and
ended with 590. About 2,500 lines made stocks look ordered in special cases: taking back surplus, pending `setval`s, guards, promises, holds on sequences.

**Decision.** `crates/sequences`: a draw is an addition in one master's memory, below a durable ceiling. The row that held the end of the last stock is that
ceiling, so old databases need no conversion. Rejected options were reasoned about, and not built, unless it says so.

| question | chosen | rejected, and why |
|---|---|---|
| Where does a successor begin? | At the ceiling. A master lowers it to the exact place before a planned move, and after 0.25 to 0.5 s without a request. | The predecessor reports its place at the roll call: saves a commit, but is right only if no master came between. |
| How far ahead is the ceiling? | Nothing while cold; doubling to 32,768 while raises come within 0.1 s. | PostgreSQL's 32: thousands of commits a second for each busy sequence. |
| A run that is lost | Uses its values again only if nobody has drawn, looked or set since. It asks again after each read. | Asking once for each statement, as before: a procedure could read a later entry and then use an earlier value. Always drawing anew: a lone client's load would leave a gap on becoming large work, and a kept `COPY` could not be kept. |
| Many rows | Blocks: the rest of a list if each row has drawn once, else a quarter of what has been drawn. The rest goes back. | Doubling blocks: up to half of an `int` key's range is lost beside other writers. |
| `setval` when the master dies | Its commit names it, and the caller asks the successor. | 08007: a planned move would cause that too, since the answer of an old term is dropped. |
| `setval(s, nextval(s) + n)` | Compare and set; after a loss, other draws pause between the two calls. | PostgreSQL's race: 0.1.0 promised the block, and the audit checks it. A hold: two changes of schema, and not for every role. |
| `ALTER SEQUENCE` | A table lock and a private copy, unless it only widens. | Always: widening a key's column would stop all inserts for as long as the table is rewritten. |

**What failed.**

- A pause first held up other `setval`s too. An instance sends one at a time, so the pause's owner waited behind a neighbour who waited for the pause. The next
  pause was sized by that wait, and grew to 3 s.
- A rerun first had to make exactly the same `setval`. A migration that sets a sequence by the rows of a busy table then always got 40001. It may now move an
  unanswered place, if that gives no value twice.
- With a `CACHE`, a migration's `setval(heir, nextval(old))` got a value from its instance's cache, behind those of other instances. The whole-stack simulation
  found values given twice. In PostgreSQL a session's first draw is beyond all, so that and a migration's first now go to the master.

**Given up.** A migration that locks and alters nothing, and copies one sequence's place to another, is no longer refused if others draw meanwhile. It races in
PostgreSQL too. `last_value` is still ahead after a *busy master* dies; only a commit for each draw would end that.

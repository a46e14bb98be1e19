# No behaviour by a client's name

**The problem.** Two things went by the name `Debezium General`: its connection had `READ COMMITTED` while it wrote only "signals", and `pg_current_wal_lsn()` gave it an earlier position.
An independent review overdrew an account with the first, since any insert of three values passed for a signal. The second helped only a slot that Debezium had made and never read.

## The level

| option | against |
|---|---|
| A narrower idea of a signal | Tried twice before. Each left a way to lose an update, or brought back the skipped rows. |
| Delete it, and say so in the manual | Whoever misses that line loses rows in silence. |
| A loud error where the chunk's transaction fails | Debezium turns every error there into a warning, skips the table and reports success. A closed connection ends the snapshot early too. |
| Refuse the feed to each role without `READ COMMITTED` | PostgreSQL's subscribers would need a weaker level that they have no use for. |
| **Chosen: refuse the name to a session that has not been given the level** | The server still knows one name, but only to refuse. The check is in `SET`, so it also meets a pooler that sets the name after its login. |

## Where a repeated copy reads on from

Debezium takes that position from `pg_current_wal_lsn()`, and does not say which slot it will read. Its bytecode (3.7.1) shows that for a slot which exists it asks for the position, for `txid_current()`, and for the position again, and keeps the second answer.

| option | against |
|---|---|
| By the name | A name would weaken an answer. |
| Each call by a role with `REPLICATION` and `READ COMMITTED` | A monitor that shares the role would get an old position for as long as any slot is idle, and think that a lagging slot had caught up. |
| A new setting for the role | The most explicit, but a second step for every user, and it has the same fault for a monitor. |
| Send from the earlier position, whatever the client asks for | Debezium would confirm its later position before it has those changes. |
| **Chosen: those three calls in turn, by such a role, in a transaction that has written nothing** | A later Debezium might ask in another way. It would then get 22023 at its first start, by [the rule for positions](831-a-slot-knows-what-it-has-sent.md), if anything was committed since its slot was last read. |

The answer is stored in every slot that has no unfinished copy, and the lowest of those is given. Nothing clears it: it is over once the slot has confirmed more. So no step can be missed, and a slot that is being read forgets it within a second.
A slot that nobody reads keeps it, and sends later copies back further than they need. That repeats changes, and loses none.

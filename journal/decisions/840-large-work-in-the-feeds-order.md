# 840. Large work in the feed's order

**The problem.** A draft that reads other tables than it writes has its place in the serial order at a snapshot, and commits later. The feed sent it at its commit,
after the payments that it had not seen. An independent review measured that for 10 of 10 totals of a million rows, and for 110 of 70,000 drawn transactions.

Three wishes cannot all be met: payments do not wait for the draft, the draft commits, and each payment reaches the feed at the next tick. If the draft commits, it must be sent
before payments that were made while it ran. So one of the three has to give way, and we chose the feed's delay, with a bound.

| option | why not |
|---|---|
| Make the commit its place, if it writes a published table | The tables that it reads would have to stand still from its snapshot on. A sum of the entries then stops all payments, or never commits. |
| Reorder in the collector | A segment says how far it has taken each log, and its times rise. The collector would have to stop for the length of the draft, and with it the archive and the standby cluster, while the logs wrap. |
| Reserve positions at the start of the gap | Each row needs a position, so it would have to reserve for the largest draft. The feed would have to wait all the same. |
| Hold back in memory | A minute of payments does not fit. |
| Use the holds that bar readers as the sign of a gap | They do not tell which snapshot is the place, a `CREATE TABLE AS` has none, and they cannot expire without letting readers in. |
| Reorder whole windows, up to a moment without any gap | Two clients whose summaries always overlap would stop the feed for ever. |
| **Each slot reads ahead in the spool** | Chosen. |

**The design.** The draft commits a hold on the feed just before the snapshot, and its own commit tells that snapshot's cut. A slot that meets the hold reads ahead until it ends.
It then sends the draft before the first transaction beyond the cut. The order is a function of the stream, so all slots agree. Each gap is read three times, and costs no memory.
A draft that writes no published table takes no such hold, and neither does one that reads only what it writes. No payment does anything new.

**What the first sketch had missed.**

- *A cut is no place in the stream.* A commit within it may be logged after one beyond it, even in a later segment. Those are fetched forward with the draft.
- *A slot must be resumable in a gap,* or overlapping gaps would keep it from ever moving. Its stored position there already counts the drafts that it has sent, so it passes over every draft whose hold it has not met. Its row has not changed.
- *A draft fills its new trees by commits of their own,* which now follow its definition of the table. The check for rows that were written without a change log is off until the stream has reached such a draft, and the slot is not stored meanwhile.
- *A cold start leaps after the gap's start.* Disks that are put back to a moment in a gap would give its payments other positions than the lost history did, and without a leap before them. So the leap moves to the start of the gap.
- *`pg_current_wal_lsn()` was past all that had been acknowledged.* A draft moves those commits up, so the function waits for the open gaps, before and after it looks.
- *A new slot's snapshot in a gap is no position.* It waits for 30 s, and then ends the holds.

**The bound.** A hold expires after a minute. The draft then has to catch up, or runs again under one of an hour, or ten minutes for a role. After that it gets 40001.
A fixed minute would have failed every long summary into a published table, and a fixed hour would let each idle session stop the feed for that long.

**A restore to a moment in a gap** stays as it is. It has the later payments and lacks the draft, as the database itself did at that moment. Nobody had seen the draft, and nobody had been told of its commit,
so that is the history in which it was rolled back. Adding it would put a commit into the restore that was made after the moment, which is what such a restore is meant to leave out.

**Not measured.** What the two further changes of the catalog cost beside payments, and the speed of a slot in a gap.

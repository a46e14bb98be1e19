# REPEATABLE READ keeps to its first query

**Problem.** An open transaction takes its place in history at its commit. That is serializable, but an export that begins at `REPEATABLE READ`, announces its cut-off, and
then reads balances took in later payments. PostgreSQL shows it the moment of its first query.

| option | outcome |
|---|---|
| Begin on a snapshot, and leave it at the first write | Not built. After the write it sees later commits again, and every writer pays for a replay. |
| Make it a draft on that snapshot | Not built. A draft holds its tables at each commit. |
| Keep the snapshot as an *anchor*, read the latest rows, and compare them before each answer | **Chosen.** A reader that meets a change runs again on the anchor. A writer gets 40001. |

The anchor is set at the end of the first query, after its locks are taken and before its reads are confirmed. So a first `FOR UPDATE` on a busy row never fails, as it would in PostgreSQL.

**Cost.** Interactive transfers of five round trips among 10,000 accounts, eight clients, three instances. It was a debug build on a machine at a load of 95, so only the ratio says much.

| level | transfers a second, in turn |
|---|---|
| `SERIALIZABLE`, which is how both ran before | 921, 940, 881 |
| `REPEATABLE READ` | 595, 575, 541 |

Hot rows were not measured, and will be worse: an anchor cannot go to the hub. Other transactions test two flags more. They also keep before-images while an anchor is open, as for a report.

**`SERIALIZABLE` gets no anchor.** It promises the results of some serial order, and ours is one. Each statement's answer is what PostgreSQL gives if the whole transaction runs at our commit.
Only a client that orders its first query against other commits from outside the database can tell. Payments name this level, and would lose a third, the hub, and the unseen reruns that spare them 40001.
With `READ ONLY` it has one snapshot already.

**A wrong guess.** Before-images seemed to tell of every change. A table that is written anew has none, so a writer saw another's `UPDATE` of all rows. Each tree must now have existed at the anchor.

**Left.** A writer gets 40001 for a changed row that PostgreSQL would show as it was, even if a scan only passes it. Foreign keys, the catalog, and the search of a bulk change go by the
latest state, serializably. Otherwise a child of a busy parent, or a bulk change of a busy table, could never commit.

# 271. A schema version for each table

**Problem.** Every transaction reads one row, the schema version, and every hold, temporary table or change of schema raises it. So each of those ended
all transactions under way. An open one was replayed, or got 40001 if it could not be. A hub declined all work from instances that had not heard yet.

| option | cost to a payment | verdict |
|---|---|---|
| A stored row for each table, read by those who use it | a lookup and a latch for each table, routine and role | Names that were *not* found need rows too. The rows share a leaf, so its recall would stall everybody as before. |
| Work out, after a conflict, what the transaction has used from its plans | none | `EXECUTE`, `nextval('name')`, cascades and rights look things up while they run. A list would miss one. |
| The drafts' set of names (`lookups.rs`) | strings, and a lock for each | It compares objects, so it cannot see a hold that came and went, with a patch between. |
| **One row still; versions in memory; the catalog notes what it is asked** | none | Chosen. |

Only the last was built. The others were judged from the code.

**How.** The loader follows the log of changes, and gives each name, role and tree that they touch the version that it is loading. When validation finds the
one row changed, the transaction's `Premise` compares those versions with its own, for all that it has looked up and every tree that it has read or written.
If none is later, it reads the row again and goes on. A lookup that names no topic counts as a listing, so a forgotten case costs a conflict and not an answer.

A whole transaction that could be forwarded notes nothing on its first attempt. It runs for microseconds between the read and the validation, and repeating
that once costs less than two allocations in every payment. Its second attempt notes.

**Traps, found by reading before they were run.**

- A transaction that has outlived a change keeps its old catalog, and has seen later rows. It may then name the new table, and that error reads nothing,
  so its confirmation used to be free. The premise is therefore asked again before every answer (`PremiseIsJudgedOnce`).
- A patch changes no leaf and no definition. Only its hold tells of it, and one load may see that come and go. So versions follow the logged keys, not the objects.
- An origin describes statements by its own catalog, also some that it never sends. The hub must be told of that, and the origin must catch up before it
  prepares anything for a transaction that the hub has carried past a change.
- Being declined was how an origin heard of a new version. Replies now carry it.

**What still waits or conflicts.** The row's leaf is recalled for each change, and each instance loads the change once; transactions wait for both. Two that both
change the schema conflict, as they write the same row. A change of a table counts for the tables that its foreign keys refer to.

**A wrong guess.** The first test took an update of 600 rows for a patch. Its assertion that the premise had been renewed showed that it was none.

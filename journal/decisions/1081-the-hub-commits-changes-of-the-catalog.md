# 1081. The hub commits changes of the catalog

**Problem.** Every transaction reads the schema version. Whoever changed it had its leaf to itself, from its commit until the next reader fetched it. If it fell silent then, [all work waited](../bugs/a-silent-change-of-schema.md) for its eviction.
Nobody can serve that leaf meanwhile, since the silent one may have committed and answered.

| option | verdict |
|---|---|
| Announce the change, or give each table a version | Tried before. It needs a new argument for every plan, lock and position, and its first version lost an update. |
| Have all members fetch the leaves before the answer | It ends the long exposure of an idle cluster. Under load they do that at once anyway, so it cannot help payments. **Kept for the idle case.** They fetch only pages, so their catalogs are as stale as before, which tests count on. |
| Let a request for the leaf pass a recall that hangs | It would also help work at other instances, but changes the lock protocol. Not built. |
| **Have the hub commit the change** | **Chosen.** The hub keeps its shared copy while it waits for the exclusive one, so it never lacks the leaf. Payments wait for the hub anyway, and a busy one is evicted after 0.6 s. No invariant of the catalog changes. |

The change travels as a batch does, with its reads as assumptions, so its outcome is found in a dead hub's log. Three things were new.

- **Scans are assumptions too.** The hub scans each range again, and compares. Otherwise a new constraint, or a temporary table that is filled by a query, would have stayed at its origin.
- **A commit can come late.** A new tree is kept until the hub has answered or is evicted, or the schema version has changed. A table lock in doubt is shut out by raising the version, or its release might find nothing and the lock then stay for good.
- **A loser stays at home.** Claims and priorities work only where the commit is, so a change that has lost often is committed by its origin.

It takes more steps, which made a `TRUNCATE` on saturated machines overdue. So a change stays at its origin if the roll call takes over 0.25 s.

**What is left.** A change with ingested runs, new keys for rows or over 1 MiB is committed by its origin. Work at other instances, and at other homes, waits if the silent one is recalled from or is the lock master of the leaf at that moment.

**A wrong guess.** In the test's first form payments waited 0.45 to 1.2 s, which was put down to the silent lock master. It was the simulator's tiny log, which fills up since no checkpoint ends while a member is silent.

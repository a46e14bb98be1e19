# A copy appears later than its place in history (open)

**How it shows.** Large work creates a table and fills it from a snapshot. Another client changes the source, and is then told that the table does not
exist. The copy commits without that change. No serial order has all three. PostgreSQL does the same at `SERIALIZABLE`.

**Cause.** A draft keeps others from using what it writes by holding tables, and a new table has nothing to hold (`is_covered`).

**Attempts.**

- Treat a new table like a replaced view, so that what was read must stand until the commit. That path exists, and beside one writer a copy that takes it
  ran 256 times in 37 s and got 40001. No busy table could be copied, unless its payments waited throughout, which `LOCK` offers already.
- Hold the name. This was not built. Whoever lists the catalog sees the absence too, so every tool and monitor would wait for as long as any copy runs.
- Have whoever sees the absence spoil the copy instead of waiting. This was worked out, and not built. It needs a mark in the catalog from before the snapshot, and every transaction to note
  its lookups while there is one. A monitor that lists the tables would then spoil every run of a long copy, until one makes it wait after all.

**Why each fix costs another promise.** Once a commit has changed what the copy has read, the copy is before that commit in history. From then until it ends, "there is no such table" is false,
and "there is one" may become so. So one of three must wait or fail: the writers of the source (against P59), everybody who looks at the catalog, which drivers do when they connect, or the copy.
`LOCK` chooses the first. No row is lost or wrong either way: the copy has the source as it was at one instant of its transaction.

**Test.** `known_issue_a_copy_exists_as_soon_as_it_has_missed_a_commit`.

# One version row, and holds in the catalog

**Problem.** A change of schema must be atomic on all instances. A load of ten million rows or an
index build cannot be buffered, and must not miss a row that is written meanwhile. (Reasoned, except
where a test is named.)

**The schema** is versioned by one row, which every transaction reads. That costs one cached lookup,
and nothing has to be told to anyone, so there is no protocol to get wrong in recovery. A version for
each table would spare writers of other tables a second run, but a plan would then depend on several,
and the absence of a name would need one too. Changes of schema are rare and second runs are cheap.

An uncommitted catalog takes a version number that another transaction may commit. Plans made from it
are therefore never shared; a test rolls one back and commits another under the same number.

**Keeping writers out.**

| | why not |
|---|---|
| A table lock in the lock directory | Every writer would take it shared, and it would need its own recovery. |
| Build from a snapshot and catch up, as `CREATE INDEX CONCURRENTLY` does | Does not block writers, but needs several committed phases, so it cannot be part of a transaction. `pgbench -i` loads inside one. Worth adding for live ledgers. |
| **A committed catalog entry naming the holder** | Chosen. The version row already makes every writer notice it, and it is void when its member is gone. |

Taking a hold raises the version, so the holder conflicts with itself, and simply runs again. So do two
loads into different tables, by which time their clients' data is gone. Finished trees are therefore
kept, and a later run that finds the same tables, still held, takes them as they are. Four loads at
once into two tables, beside a writer, all succeed in the simulator.

**What it costs.** A load rewrites the whole table, so a large `COPY` into a much larger table is slow,
and stops its writers for that long. Inserts of up to 24 MiB in memory (about 200,000 narrow rows) are
ordinary writes for that reason. `INSERT … SELECT` beyond that size holds its source as well, since
reads of that size cannot be checked at commit.

**Sequences** hand runs of values to instances. A fixed run of 1,000 would give 1, 1001, 2001 to three
quiet instances, which surprises people. Runs start at one value and double while they are used up
within 50 ms. `setval` must reach values that other instances have in stock, so it is a change of
schema, and unlike PostgreSQL's it is undone by a rollback.

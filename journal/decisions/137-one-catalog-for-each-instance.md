# One catalog for each instance

**The problem.** After a change of schema every connection found a new version and read the whole catalog for itself.
With 1 MB of procedures one `CREATE TABLE` stalled payments for 25 s and took an instance to 3.8 GB. Each change also
copied the catalog, and an index was found by searching all tables, so creating objects was quadratic.

**What was chosen.**

- *One load.* The first transaction to see a new version starts a task, and all wait for it. It is a task, and not that
  transaction, because a client can be cancelled or throttled. Waiters first give up their pages.
- *Only what changed.* The root tree keeps the key of the object that changed in each of the last 16,384 versions. An
  instance that is further behind reads everything.
- *Sharing.* The catalog's maps are persistent (`rpds`), so a version costs only the paths to what changed.
- *Plans outlive versions.* While a statement is bound the catalog notes each name that it is asked for, with the address
  of the answer, also when the answer is "nothing". The plan is valid in any catalog that gives the same addresses. Any
  other kind of lookup ties the plan to its version. So nobody lists dependencies, and nobody can forget one.

**Rejected, without being built.** A version stamp on each object needs no log, but finding what changed still reads
every object. Having the binder report what it used misses the lookups of a statement that *failed* to bind, and a routine
keeps such failures as instructions.

**Numbers,** on a busy 32-core machine, three instances, a test build, 5,000 payments a second:

| | before | after |
|---|---|---|
| longest payment across one `CREATE TABLE`, 200 procedures of 5 KB | 25 s | 15 ms |
| the same across three, with 5,000 tables and 5,000 functions | not tried | 11 ms (14 ms with no change) |
| creating the first 5,000 of those objects, and the second, one transaction each | not tried | 5.4 s, 5.3 s |

**A wrong guess.** The catalog was not the only quadratic part: the second 5,000 first took 8.4 s against 5.8 s. Each
new tree woke the task that reclaims trees, which looked at all of them. Now it looks at the one tree, and sweeps only
after a drop and on its timer.

**To repeat it:** create the objects with psql, run `conclave bench --steps run --rate 5000 --json run.json`, create a table
meanwhile, and read `max_ms`. `cargo test -p conclave-sql an_instance_` counts the loads.

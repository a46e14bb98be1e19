# 1120. Roles own things

## The problem

Only administrators could change the schema or make a temporary table, so every application that migrates had to be a superuser. Of 23 public programs, the 12 that installed did so only as one.
There were no groups, and no default or column privileges. A role is not trusted, and three things stood in the way: each change of the catalog costs every payment something; every instance keeps the whole catalog;
and a role that can make objects can put them in the way of a `SECURITY DEFINER` routine such as `settle`.

## What was chosen

**One interface.** Every question is put to `Rights` (`plan/src/catalog/rights.rs`). Each definition passes `define/permission.rs`, which gives what it does not know to the administrator.
New names, and the schemas that stored text looks into, are judged afterwards from what has changed, so a new kind of statement cannot forget them.

**Groups are flattened into the role.** A role stores all the groups that it inherits from, and a change of membership rewrites its members. Walking the groups at each statement would have made a payment
look up, and depend on, each of them. Now a role without groups pays for one empty loop.

**Columns are needs like any other,** so all roles still share a plan, and its lowered form. A table without privileges on columns notes none.

**An upgrade gives nothing.** 0.5.0 stored owners, `CREATE` and `REFERENCES` that let nobody change a schema. Three spare bits say that each is in force, and only level 6 writes them.
A flag on the role was simpler, but a later `GRANT` to an old role would have woken all its old grants. Everyone's `TEMPORARY` has no stored grant, so that does go by a flag of the role.

**Impostors are refused, not passed over.** With a temporary table `accounts`, a bank could have `settle` book its entries and skip the debit. PostgreSQL leaves that to the routine's author, but ledgers that were written while
no role could make anything have no `search_path`. Closing the caller's schemas would have changed answers in silence, and cannot close `public`. Refusing all that another role owns would have stopped a routine
of one role over another's tables. So only what is temporary, or has a namesake, is refused. The names come from the program's basis, which also has types: a domain without its check is an impostor too.

**A queue, not a rest.** The first version used the rest of a role's holds: wait until it is over, then reserve 20 ms. Eight sessions got 4.6 to 5.1 changes a second instead of 50, since each that had waited had an old catalog,
spent its turn on a conflict, and waited again. Now a transaction takes its place once, for all its runs.

Found on the way, and harmless while only administrators could define: `ADD COLUMN … DEFAULT` and `ALTER … TYPE … USING` checked no privilege, and a subquery in a parameter's or a domain's default read with the administrator's rights.

## Figures

Three instances on 8 cores of a busy machine, 5,000 skewed payments a second from a role through 48 connections, for 6 s. Runs in turn; the balances summed to zero after each. Processor time is that of the instances.

| µs for a payment | before | after |
|---|---|---|
| by the role's own grants | 163, 175, 171 | 182, 161, 153 |
| through a `SECURITY DEFINER` routine | 204, 193, 200 | 208, 183, 184 |

That is no difference, at a noise of a tenth. Beside eight sessions that change the schema without a pause:

| they | changes a second | µs for a payment, with the changes | p99, ms |
|---|---|---|---|
| are absent | | 162, 169, 160 | 4.9, 5.5, 7.3 |
| make temporary tables, as a role | 47, 47, 46 | 209, 207, 216 | 5.6, 6.0, 10.8 |
| replace a routine, as a role | 48, 48, 48 | 196, 181, 204 | 5.6, 5.2, 6.8 |
| the same as the administrator, who has no limit | 425, 407, 392 | 497, 436, 505 | 104, 67, 66 |

So a change costs the cluster 3 to 5 ms of processor time, and the limit keeps one role to a quarter of a core. A first try at 10,000 a second through 24 connections showed only that the clients could not keep up.
Django's `migrate`, and its test runner with `--keepdb`, work as the owner of the database.

## What stands in the way now

- The limit is for each role. Nine roles together can do what the administrator did above. It was not measured near the hub's peak, nor with a large catalog.
- Temporary tables are still in the shared catalog, so a role's payments that each make one come to 50 a second.
- There is no quota of disk space, types are interned for the life of a process (bounded by a refusal), and identifiers of objects are never used again.
- Policies of row security were not begun. A filter that all roles share must be tested before a client's conditions in every reader of a scan, and new rows in every writer, and one that is missed is a hole.

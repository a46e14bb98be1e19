# 350. The database's name, and an empty `postgres`

**The problem.** Any name opened the one database. `psql -d ledger_test -c 'TRUNCATE ledger'` left 0 of the real table's 100 rows.
But many tools first connect to `postgres`, to list databases or to make a role, so refusing every other name would break them.

## Where the name lives

| option | verdict |
|---|---|
| Only in `cluster.toml` | Hosts could disagree, a rename could not be a transaction, and a backup would not carry it. |
| Written by `format` | That has no SQL layer, and upgraded and restored databases would need a second way. |
| **A catalog object, stored by the first login from `cluster.toml`** | One way for new, upgraded and restored databases. If it cannot be stored, as on full disks, the login goes on by the configured name. |

The cost: an administrator's login now reads the catalog, as a role's always did. And `conclave env` prints the configured name, which a
rename does not change, so 3D000 has a hint with the right one.

## What `postgres` is

| option | verdict |
|---|---|
| The same database, read-only | An export "of postgres" would silently be the ledger. |
| Bind each statement against an empty catalog first | Names that are found at run time would pass: `EXECUTE`, `setval('a' \|\| 'b')`, a cast of an oid. |
| **Give its transactions a catalog with only the roles** | Nothing can lead to a table, since none is there. |

That catalog counts as private, like one with uncommitted changes. So no shared plan holds in it, none of its plans is shared, and nothing is
forwarded. It costs a pass over the catalog for each transaction, which only such sessions pay. The first two options were rejected by reasoning, and not built.

Only administrators can store defaults of settings, though PostgreSQL lets a role store its own. Some defaults grant something,
such as READ COMMITTED, and this way no default needs to remember who set it.

## Sizes

`reltuples` was -1 and `pg_relation_size` null, so a script took a full table for empty. The rows of `pg_class` are made once for each schema version, and
so cannot hold a size. The two columns are bound as calls instead, which the planner drops unless the query reads them. Each samples 16 places of the tree.

## A wrong guess

A comparison failed after these changes, and was taken for their fault. It was PostgreSQL 15.18, whose `right('abc', -2147483648)` overflows.

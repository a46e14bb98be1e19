# 261. What other people's SQL found

**Problem.** Our comparisons with PostgreSQL were written by those who wrote the code. Only five frameworks had been tried, and no ledger.

## PostgreSQL's regression SQL

`scripts/regress.py target/debug/conclave postgres/src/test/regress`, from the branch of version 15: 215 files, each on a new cluster, without `EXPLAIN`. PostgreSQL itself crashed in one more, `hash_part`.

| of about 39,430 statements | cc5c818 | b56fef4 |
|---|---|---|
| the same rows, or the same SQLSTATE | 39.9% | **48.3%** |
| refused with 0A000 | 32.4% | 31.8% |
| fail on both sides, for want of something refused earlier | 24.2% | 18.4% |
| refused with another code | 860 | 155 |
| another error; accepted though PostgreSQL rejects it | 196; 143 | 118; 132 |
| another answer | 172 | 214 |

Most refusals are partitions, inheritance, ranges, JSON paths, rules, text search and replication. More answers differ now because more statements run. Of the 214, 146 name the catalog or a `pg_` function. The others that we read are ties in
an order, gaps in sequences, a whole row's type, the isolation level, the last digit of a variance, cursors whose table changes while they are open, the keys that `row_to_json` takes from an alias, a cascade to minus zero,
and what follows from a statement that we accept.

Wrong answers that it found, now fixed (feb3d08, 3f16c43):

- **The whole row of an outer join's missing side was not null,** so `count(t.*)` and `json_agg(t)` were wrong.
- **`WHEN OTHERS` caught our refusals,** and the routine went on as if its statement had failed. It no longer catches 0A000.
- A `BEFORE` trigger could add an index to the table that was being written, by its older definition. That is refused.
- `ROW(t.*)` and `VALUES (t.*)` made a row inside a row. Outside `IS DISTINCT FROM` they are refused (since that count).
- `DISTINCT ON` beside a set-returning function lost rows, and is refused. A name was not equal to a literal longer than 63 bytes.

## Frameworks

Each ran through a proxy that sent every message to both systems, which shows all differences in one run. **Active Record and Sequelize could not connect:** one sets `IntervalStyle`, the other a zone as an interval. TypeORM and Drizzle could not read the schema.
Tools take a default apart by PostgreSQL's spelling of it, so journal 138's "definitions stay text" now has two exceptions.

Knex, Sequelize, TypeORM, Active Record and sqlx are in `make test`. Drizzle Kit, Kysely, node-pg-migrate, Sequel, peewee and yoyo passed once. MikroORM migrates, but its `clearDatabase` turns off foreign keys, which we refuse; so does Rails for its
fixtures. Prisma, Diesel, Flyway and golang-migrate were not tried.

A GIN index is recorded and holds nothing, with a warning. It changes no answer, and refusing it kept whole schemas out.

## Ledgers

pgledger, django-hordak, django-ledger, sqlx-ledger and Blnk install unmodified; the first two also made transfers. The dumps of pgledger, hordak and Blnk went to PostgreSQL and back. Cala needs partitions and a key on `jsonb`, and Formance its own aggregates.
Hordak's triggers at first never fired, because their `WHEN` saw `pg_trigger_depth()` from inside.

`scripts/pgledger.sh CHECKOUT URL ACCOUNTS`: 20 clients, three runs of 60 s in turn, books verified. Two instances on three disks, all clients on the first; both systems' files in memory; a 32-core machine that others kept at a load of 50 to 100.

| transfers a second | Conclave (54d5a5b) | PostgreSQL 15 |
|---|---|---|
| 10 accounts, as in its own check | 3,971; 4,625; 4,725 | 1,636; 1,877; 2,080 |
| 10,000 accounts | 5,829; 4,184; 3,923 | 9,254; 8,447; 7,606 |

At first we made 400 to 600, and fewer as the ledger grew. Each transfer ends with `id = ANY (array)` on a view, and that condition did not move down to the index (f3a3ae0). With 10,000 accounts, one look at `conclave top` put 81% of a request in the wait for the log. That was not followed further.

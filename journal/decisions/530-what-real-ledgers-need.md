# What real ledgers need

**The problem.** Of 17 open-source ledgers and their companions, 4 installed. Their schemas were run against each build, and the first error of each was mended in turn.

| question | chosen | not taken |
|---|---|---|
| How does a notification reach other instances? | It is a row of a queue in the root tree, written last. Commit order, rollback, recovery and the death of any instance then need no code. Listeners poll every 20 ms. | Messages between instances: one that dies after its commit would lose them, and two senders have no common order. The price of the queue is one hot row. |
| How does a routine commit, when a transaction may be run again from its start? | The routine ends there, and leaves its variables, position and the rest of its loops as a value. The session runs that as the only step of the next transaction, as often as conflicts demand. | Committing inside the interpreter: a retry would repeat the parts that had committed. |
| What does the client hear if the cluster fails between two such parts? | 08007, since 57P03 promises that nothing happened. | |
| How is a user's aggregate run? | It collects its group as an array, and folds over that. Order, filters, spills and parallel plans are those of `array_agg`. | A state for each group, which would call routines from inside operators. So a group is limited to 16 MiB. |
| A polymorphic function? | Its one query is bound in place of the call. | A program for each list of types. |
| What is `ctid`, where rows lie in the order of their key? | The key, as text. | |

**Found on the way.** The decoder of keys did not undo its complement after a negative numeric. Nothing had read two numbers with one decoder before arrays became keys.

## Where it stands

| program | tried | result |
|---|---|---|
| pgledger, pgmq | their SQL, and their main calls | They run. |
| Graphile Worker | the program, with 50 jobs | Each ran once, woken by `NOTIFY`. |
| HammerDB's TPC-C | its tables and functions, on our own rows | All five run. Of its procedures, `payment` was not called rightly. |
| Cala, Midaz, Procrastinate | their schemas | They install. |
| Formance | its migrations, as one file | One statement fails, for want of a table of its migrator. The program was not run. |
| River, pg-boss | their schemas | They need `bit`, a function in an index, and partitions. |

Transactions a second beside PostgreSQL 15, in turn, for 6 s each. There were three instances, built without link-time optimisation, and 96 clients of pgbench. Other work shared the machine.

| | PostgreSQL | Conclave |
|---|---|---|
| pgledger, 10,000 accounts, skewed payers | 3,948; 4,829; 5,235 | 13,102; 15,727; 15,647 |
| HammerDB's functions without `ostat`, 4 warehouses | 6,289; 5,437; 5,990 | **3,901; 4,173; 3,676** |

The sums of both agreed afterwards. The second should be twice PostgreSQL's, and was not profiled.

`scripts/short_statements.py`, in a debug build, found 80 of 250 statements over three times slower. Subqueries did not pass through views, and a partial index was never read whole. Then 33 were left.
Most need a GIN index. The worst, at 2.6 s against 1.3 ms, is `WHERE EXISTS (…) FOR UPDATE`, since a statement that locks takes no keys from a subquery.

# An independent attack on migrations, routines and portals

It read `define`, `change`, `routine` and `session`, and compared about 280 written scripts with PostgreSQL 15, some on two instances. Where a script
left a schema, that was dumped from both, restored into PostgreSQL, and compared again.

| ground | found |
|---|---|
| each form of `ALTER TABLE`, with indexes, keys, domains, enums, generated and identity columns, views, triggers, schemas and temporary tables; dumps afterwards | [small things](../bugs/triggers-and-keys-took-wrong-turns.md), and no lost row |
| prepared statements, routines and grants across migrations on another instance | nothing |
| cascades, deferred constraints, `ON CONFLICT` and `COPY` with triggers | [two orders of firing](../bugs/triggers-and-keys-took-wrong-turns.md) |
| PL/pgSQL and SQL routines | [loops](../bugs/a-loop-read-stale-balances.md), [handlers](../bugs/a-handler-hid-one-of-our-limits.md), [calls](../bugs/routines-were-called-wrongly.md) |
| 42 conversations in the extended protocol | [`Bind`](../bugs/a-bound-query-saw-later-changes.md), [the unnamed statement](../bugs/an-earlier-statement-ran-in-place-of-one-that-failed.md) |

Migrations of tables with runs, whose instances are killed or paused, have `no_row_is_lost_when_a_migration_of_runs_is_struck` and the audit's migrations.
Grants across renames and drops have `written::grants`.

Random checks ran for 15 minutes each on 49c9f45, with nothing avoided. Sessions and interleavings showed no difference. Of 6,294 committed migrations,
15 differed from the one serial order that is tried:

- eight by PostgreSQL's own errors (42804 from a trigger's old plan, and XX000);
- four that wrote nothing, and so came before the other client;
- three that copied a table in large work, and lacked a later commit. That was a known issue.

## A second review

It attacked those fixes with about 350 written statements, and with 1,700 random sets of routines, triggers, keys, cursors and savepoints, of which 400 were made to run again
by another instance. It mended [loops](../bugs/a-loop-saw-the-wrong-moment.md), [variables](../bugs/variables-took-other-values.md), [triggers](../bugs/triggers-went-on-from-replaced-rows.md),
[literal times](../bugs/a-literal-time-moved-with-the-zone.md), [settings](../bugs/an-undone-setting-was-forgotten.md) and [schemas of columns](../bugs/a-column-of-the-wrong-schema.md).
Second runs, and 791 more migrations beside writers, showed no difference.

## A third review

It attacked the second's fixes with about 150 written messages, and reserved 1,800 blocks of a sequence in nine ways beside clients that drew without the lock. It mended
[the rights of a cascade](../bugs/a-cascade-had-the-administrators-rights.md), [rows that were worked out ahead](../bugs/a-function-ran-beyond-its-limit.md), [a function that stopped early](../bugs/a-void-function-stopped-at-its-first-row.md),
[literal times](../bugs/a-literal-time-moved-with-the-zone.md) and [blocks of two sequences](../bugs/a-block-is-overtaken-before-its-commit.md). `DISCARD ALL` in an implicit block now gets 25001, and an upsert whose trigger has written its row unchanged gets 0A000.
A change of type under a view is now refused.
2,400 more interleavings showed no difference. Of 2,880 more migrations, four met PostgreSQL's own 42804, and two had the other serial order: one wrote nothing, and one copied a table.

## What still differs

Beside what docs/sql.md lists. `written::some_mistakes_get_another_error_than_in_postgresql` has one of each. The [other mistakes that were accepted](../bugs/mistakes-were-accepted.md) are mended.
Mending the last four was not tried. None gives a wrong value.

- A table may be emptied or altered under a cursor `WITH HOLD` that has all its rows, or under a portal of the protocol, where PostgreSQL gives 55006. They keep their rows, or get 0A000.
  Any other cursor now gives 55006 (`written::under_cursors`). A transaction is not told when a portal is closed, so the same rule would refuse honest work there.
  Nor is a table barred for a pending check that PostgreSQL queues in vain, as of a null key, or from `OWNER TO`.
- A join that finds a row again after its trigger has changed it instead gets 0A000, not 27000.
- Messages name a table outside `public` with its schema.
- If a deferred check fails an implicit commit, the notices of its last statement are dropped.
- `SET CONSTRAINTS` in a block within one that fails is undone, which PostgreSQL forgets to do.

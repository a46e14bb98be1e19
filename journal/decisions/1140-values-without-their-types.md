# 1140. The last known wrong answers

**The problem.** Four rows of the known issues gave another answer than PostgreSQL, in silence. Two come of one cause: a value does not carry its type, and an enum's value carries its label.

## An `oid` in JSON

| option | |
|---|---|
| A labeled value, as for [`xid8`](851-xid8-is-a-type.md) | Oids are stored in rows and keys of every release, and are all over the catalog's fast look-ups. |
| A cast to `text` of each argument | It misses rows and arrays, such as `to_jsonb(NEW)`, and `json_agg(DISTINCT …)` would sort 10 before 9. |
| **The binder labels the oids of a value just before it becomes JSON** | It knows the fields of rows without a type from their shapes. The label sorts by its number. |

A row of the type `record` loses its shape when it goes to a routine or a variable, so it is labeled there. A first version left out whole rows in `SELECT … INTO`, and broke `f() AS x (a oid)`; the comparison with PostgreSQL showed both.
Rows whose shapes differ within one statement get 0A000. Stored text keeps its number, and the upgrade names it, as in [850](850-stored-definitions-keep-their-meaning.md).

## `RENAME VALUE`

PostgreSQL keeps a prepared statement's meaning until anything makes it plan again, even `ANALYZE`. To do likewise, a statement would have had to carry its values to a hub, or to stay off the hub for good.
**It is refused instead,** and only if it spells the very label. A cursor is refused if it uses the enum at all, since it may have made a text of the value.

The kind was wider than the row said: a routine's `record`, parameter or loop kept the old label through a rename, its own or another session's between two commits. Only declared variables had been checked.
A first check looked at the whole frame, and so refused `IF EXISTS (…) THEN ALTER TYPE`, whose scan had left the value in a spare slot.
A second compared the catalogs only if their versions differed, and missed a rename within a transaction that had looked nothing up and so went on under the new version.

A routine's literals are read anew in all sessions. PostgreSQL does that only in some, so no program can rely on anything else.

## The others

A comparison of all 1,024 calls of one type's name on another type found that `"bit"(5)` had relatives: `"varchar"(true)`, `bpchar` of an `inet`, and `int8` of an `xid8`.
It also showed what is left: `xid8('1'::text)` and the names of array types are no casts here, and get 42883. `regclass('1'::text)` [has since been mended](../checks/review-of-outcomes-and-audit-lines.md).

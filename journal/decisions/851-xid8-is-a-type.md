# `xid8` is a type of its own

**The problem.** `xid8` was another name for `bigint`. Clients were told the wrong type, `'010'::xid8` was 10 and not 8, and JSON showed a number near 2^60 where PostgreSQL has a string.

**The value.** A plain integer would have needed no conversions, and a hub of 0.5.0 could have run any statement. But values do not carry their types, so `to_json` of a row would still have been wrong, and half the range was missing.
So it is a number with a label, like `pg_lsn`.

**What exists stays `bigint`:** columns, signatures, and the name `xid8` and `pg_current_xact_id()` within stored text. Nothing records which `bigint` was declared so. Hence casts that PostgreSQL lacks:
`xid8` to `bigint`, and `smallint` or `integer` to `xid8`, are implicit, and the others are for assignments. An implicit cast to all numbers was the first idea; by the rules for overloads `id + 1` would then be computed in `double precision`.
A view's column is converted back to `xid8` if it was declared as one. A new definition is refused where `bigint` would give another answer ([850](850-stored-definitions-keep-their-meaning.md)).
A routine that differs from another only in `xid8` for `bigint` is refused: `CREATE OR REPLACE` of the old text would otherwise add an overload, and leave old columns calling the old body.

**Below level 6** no object may have the type, and a statement with such a parameter or result runs on its own instance, since 0.5.0 would read it as `bigint`.

**Tests.** compatibility `transaction_ids` and `an_xid8_goes_with_the_bigints_of_earlier_releases`; upgrades `former_meanings`; the golden bytes of values.

# The stricter rules for results and for `xid8` rejected valid programs

An independent test ran about 500 texts on PostgreSQL 15, 0.5.0 and this release. These had worked on the first two. None was released.

| what | cause | fix |
|---|---|---|
| 42804 for `RETURN QUERY` of a domain's value from `lag`, `first_value`, `unnest`, a subscript or a polymorphic function | The binder kept the domain there only for a new table. | It does for `RETURN QUERY` too. |
| 42804 for the whole row of a function in `FROM` | Only tables and views named their rows. | So does a function, for `RETURN QUERY`. |
| 42804 for such values from `EXECUTE … USING` or a record variable, which `WHEN OTHERS` caught | The type is lost there. | A column that only lacks a domain or a row type's name gets 0A000. |
| 0A000 for an outbox's view with a `jsonb` payload and `pg_current_xact_id()`, which also held up the upgrade | Any JSON value counted as made from the `xid8`. | Only a call that gives JSON counts. |
| 42883 for passing `pg_current_xact_id()` in a view or a default, or a column of 0.5.0, to an `xid8` parameter | Those are `bigint`, which converts only by assignment. | If no routine fits, the only one that does with `bigint` for `xid8` is taken. An implicit cast would have made comparisons of the two ambiguous. |

An older fault of the same kind: `RETURN QUERY` for `SETOF record` without declared columns got 42804. It gets 0A000, as it does in a function in SQL.

**Tests.** compatibility `results_of_routines` and `transaction_ids`; upgrades `former_meanings`.

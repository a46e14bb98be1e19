# What a statement said was passed over, or a name meant something else

A dropped schema had [deleted every row](differences-from-the-regression-sql.md). An independent review then read the parser and the binder
for its relatives, field by field, and compared some 650 statements with PostgreSQL.

| how it showed | cause and fix |
|---|---|
| `DELETE FROM t WHERE EXISTS (SELECT FROM u, w JOIN unnest(…) n ON id = k)` **deleted other rows** | One function or lateral subquery in a join let all of its `ON`s and subqueries see the earlier items of the `FROM`, which hid the outer query's columns. Only the lateral item sees them now (`laterally`) |
| `pg_temp.t.id` read another `t`, and so **deleted every row**; so did the schemas of the catalog and of a sequence; a wrong schema was accepted | A schema that matched nothing was dropped. It is 42P01, and every relation knows its schema |
| `ORDER BY s COLLATE "C"` and `DISTINCT ON` took the result's `s` for the input's: other rows under a `LIMIT` | The parser dropped `COLLATE`. It is an expression |
| `USING` and `NATURAL` lost or gained rows between `varchar` and `char`, or `real` and a number | They compared in the common type. They compare as `ON` does |
| `(t.*)` was one column, also in `ROW` and `VALUES`; `schema.t.*` in an expression was the column `t` of `schema` | Tokens were inspected, not the tree |
| A function's name in `FROM` hid an inner table's, was a row for a scalar, or a scalar for a row of one field | One rule for both forms (`value_of`) |
| `archive.round(1.55, 1)` called the built-in one; `lag(a, "offset" => 2)` and `CALL p() FILTER (WHERE false)` lost a part | PostgreSQL's error, or 0A000 (`require_built_in`) |
| The user's `max(int[])` lost to the aggregate; a type or a table lost to the catalog's, against the search path | 0A000 |
| Two `sum(nextval(…))` were one | A volatile aggregate is shared only with an order |
| A view's `(WITH t AS …) LIMIT (SELECT … FROM t)` read the table `t` | The parser had closed the `WITH` at the parenthesis |
| A name of over 63 bytes in a string was not cut, so a search path passed over its schema; `'i ds'` meant `ids` | As in PostgreSQL |
| An identity's `SEQUENCE NAME` went to another schema, and its `OWNED BY` took it from its column; `SET search_path TO DEFAULT` in a routine named a schema | As in PostgreSQL |
| A unique index with `bpchar_ops` on a `text` admitted `'a'` and `'a '` | 0A000 |

**Test.** `written::nothing_that_is_written_is_passed_over`. Each group differed before.

**Cost.** No relation may have the name of one in `pg_catalog`. An aggregate that one of the user's functions could take the place of needs `pg_catalog.` before it.

**Reviewed.** Another independent review generated 200,000 updates, deletes and queries over joins, `LATERAL`, `USING`, views and subqueries whose names hide each other.
One differed, by a fault of PostgreSQL 15.20 (a correlated test of `rank()` under `DISTINCT`; with `OFFSET 0` it agrees).

**Left, with no wrong value.** A lateral item of `UPDATE … FROM` may use a name that the target has too, which PostgreSQL rejects. An unused `WITH` query or window is not checked. Some contradictory options are accepted, and the last counts.
`COPY` reads a view. `SET column.field`, `f(row)` for a field, and `DROP PROCEDURE` with its outputs unmarked get 42xxx.

# A domain was passed within arrays and rows

**Found by** the fix of [strings beside a domain](a-string-beside-a-domain-was-not-rounded.md), and then by comparing some 150 ways to make a domain's value with PostgreSQL.

**How it showed.** With a domain over `numeric(6,2)` that must be positive:

| statement | gave | PostgreSQL |
|---|---|---|
| `ARRAY[p] \|\| '{-1}'`, and comparisons | a result | 23514 |
| `coalesce`, `CASE`, `UNION`, `VALUES`, `IN` or `nullif` of `ARRAY[p]` and `'{1.005}'` | 1.005 | 1.01 |
| `'(1.005)'::t`, or a parameter of that row type | 1.005, also in a sum | 1.01 |
| a polymorphic function that divides `p` by 3 | 0.333… | 0.33 |
| `lag` or a polymorphic function, with a domain over an array | an array that its check forbids | 23514 |
| `array_agg(p)::numeric[] \|\| '{1.005}'` | 1.01 | 1.005 |
| `CREATE TABLE AS` of `lag(p)`, `unnest` or `array_agg(p)` | a column that took -1 | one that does not |

No variable, argument or result of another routine passed a domain, nor did `COPY`, a parameter or `json_to_record`. No column of a domain took a bad value, since whatever is stored is converted.

**Cause.** An array's type has no domain, and the binder followed it through only some expressions, and through a cast. A row's fields were checked, but not fitted.

**Fix.** `give_domain` is the one conversion for all these, and `CheckElements` both checks an array and says what its domain is. `Domain::admit` fits a field and then checks it.
Only a new table's columns get the domain of `lag`, `unnest` or an element: stored views have columns without it, and `CREATE OR REPLACE VIEW` would refuse their own text.

**Regressions of the fix,** found by an independent test of it. `nullif` kept its argument's domain, so an array beside an array of that was rounded. A polymorphic function could not return null for a `NOT NULL` domain.
Now `nullif` gives the base type, but for a view's stored columns, and a function's null is not checked.

**Tried, and undone.** An array that has a type was converted to its neighbour's domain too, as in PostgreSQL. But `lag` and its like lose their domain here, so their nulls were checked again, with 23502. Only strings are converted now.

**Cost.** `CREATE TABLE AS` with an array of a domain gets 0A000, as `CREATE TABLE` does.

**Not mended.** Formulas keep their meaning, since rows rest on it, and a view's row type does not know its arrays' domains (`known_issue_a_string_is_fitted_to_a_domain_in_formulas_and_rows_of_views`).

**Test.** `written::domains_within`. Its script differed before.

# A call meant another function than in PostgreSQL

**Found by** varying statements of PostgreSQL's regression SQL that differed only in the type of a result.

**How it showed.** Beside `f(anyelement)`, neither `f(text)` was chosen for a `varchar`, nor `f(t)` for a whole row of `t`. A whole row could be passed as, or cast to, the row of
another table: its fields went by position, and 2.5 became 3. A whole row was described as a `record`, with other types for its fields in binary. `DROP PROCEDURE p(int, int)` chose one of two.

**Cause.** A polymorphic parameter was given its argument's type first, and then counted as an exact match. A whole row had forgotten its table.

**Fix.** A choice goes by the declared types. The [shape](rows-of-different-types-were-unequal.md) of a whole row names its table or view, and a choice, a conversion and a client's description ask that.
Its type within a plan is still `record`, since stored views have columns of it.

An independent test of the fix found that a polymorphic function no longer took a whole row beside one that had forgotten its table, such as an aggregate's state. The choice is now made again without the tables.
It also found that asyncpg could not read a whole row with a domain, since the binary form named the base type (`a_binary_row_names_the_domains_of_its_fields`).

**Cost.** A stored view or default with such a call now means what it does in PostgreSQL. One that is ambiguous there keeps its meaning. psycopg gives a whole row as a text, as it does for PostgreSQL.

**Tests.** `written::whole_rows`, `a_whole_row_has_its_columns_types_in_binary` and `mistakes`.

# A column was taken from a table of the wrong schema

**How it showed.** In a subquery, `pg_temp.t.id` or `other.t.id` meant the column of `archive.t`, and a `DELETE` took rows that PostgreSQL leaves.

**Cause.** If no relation had that schema, the schema was ignored, and `pg_temp` was not known for the session's own.

**Fix.** That is 42P01, but for the catalog's relations. A table under its own name goes before an alias of that name.

**Test.** `written::schemas_of_columns`. Its script differed before.

**Cost.** None.

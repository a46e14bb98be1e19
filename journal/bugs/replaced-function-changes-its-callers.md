# A replaced function changed what its callers compute

**How it showed.** `CREATE OR REPLACE FUNCTION` could swap the names of parameters, so that a view gave -9 for 9, or take a
default away. A trigger's `WHEN` could be misspelt, lose its function, or be diverted by a new form of it.

**Cause.** Only types and modes were compared on replacing. A condition was not bound until it fired, and had no dependencies.

**Fix.** Names of inputs, defaults and the names of several results must be kept (42P13, as in PostgreSQL). A condition is bound
when its trigger is made, with PostgreSQL's rules about `OLD`, `NEW` and subqueries, and its times are fixed in the definer's
zone. From then on it is a stored text like any other (see [the views](view-changes-its-answer.md)), and follows a renamed column.

**Test.** The parts on functions and conditions in `cases/meanings.sql`, against PostgreSQL.

**Cost.** None.

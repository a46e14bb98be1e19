# ALTER TABLE changed what a view answers

**How it showed.** A new column hid a view's computed column of the same name, doubled the sum of a `DISTINCT *`, emptied a
`NATURAL JOIN`, or captured a name in a subquery. After a rename or a drop, a name resolved to an outer query instead.

**Cause.** A view is kept as text and bound at each use. After a change only the types of its columns were compared.

**Fix.** The binder can trace what a stored text comes to: each column that it reads, each routine, each star (`bind/trace.rs`).
Every statement that changes the schema ends in `keep_meanings`, which traces all the texts that name something changed, in the
catalog before and in the one after. That covers views, the defaults of columns, domains and parameters, and triggers'
conditions. If a view's traces differ, its text is made more exact: stars are written out, and if need be a table gets a list of
column aliases, as in PostgreSQL's own dumps. The new text is kept only if its trace is the old one. Otherwise the text goes with
`CASCADE`, or the statement fails: with 2BP01 for a drop, and 0A000 for anything else. A function's bare name in a
stored text never means one that the user makes later.

**Test.** The first part of `cases/meanings.sql`, against PostgreSQL.

**Cost.** A change of schema binds its dependents twice, and loading a catalog parses the texts that name objects. The format is
the same, so a view whose meaning had changed before this fix keeps the changed meaning until it is made again.

# A sequence was dropped while a default used it

**How it showed.** Dropping a table, a column or an identity took a sequence that another table's default drew from, without
`CASCADE`. Every insert then failed, and a new sequence of that name repeated numbers. Defaults of domains and parameters, and
those that said `CAST('s' AS regclass)`, did not follow a renamed sequence.

**Cause.** Each kind of drop looked for some kinds of default, and none for all.

**Fix.** The catalog's one list of dependents now has every name in every stored text and serial default
(`Object::used_names`). Drops go through `keep_meanings`, which consults it for whatever the statement has removed, by whichever
path. Renames go through `follow_rename`, and `pg_depend` is made from the same names. Every spelling of a `regclass` literal
gets its schema written in.

**Test.** "A sequence goes only with what uses it" in `cases/meanings.sql`, against PostgreSQL.

**Cost.** None. A drop no longer looks at every default in the catalog.

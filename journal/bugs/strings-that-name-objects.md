# Strings in stored texts named other objects later

**How it showed.** A view or a default with `'mood'::regtype`, `'f'::regproc`, or a bare `'t'` that a function takes as `regclass`,
meant whatever had that name under its user's search path. The object could be dropped, or renamed and replaced.

**Cause.** Only a string with `::regclass`, or one given to `nextval`, was recognised, and by the parser alone.

**Fix.** A stored text is bound first, and each literal that comes to such a type has the cast written after it
(`define::literals::mark_references`). All of them then get their schemas, count as dependencies, and follow a rename or refuse it.
Arrays of them and `regrole` are refused.

**Also mended, with the same test.**
- `'(1,-5)'::t`, and a parameter of a table's type, skipped the domains of its columns.
- A value that has a domain was checked again against its `NOT VALID` constraints, and so was every stored one by `ALTER DOMAIN`.
  That also failed with 42710 if a table had two columns of the domain.
- `true::name` gave `true` for `t`, and `'1 ms 1.5 seconds'` passed for an interval.
- `COLLATE "C"` was forgotten in a function in `FROM` and in a user's function, and `pg_typeof` called a table's row a `record`.
  Those are refused.
- `pg_typeof` wrote a schema that is in the search path, and `to_json` took an alias for the field of a function's declared type.

**Test.** `written::named_objects`, which differed from PostgreSQL in over 30 lines before.

**Cost.** A stored text is bound once more when it is made. Those that were stored earlier keep their bare names.

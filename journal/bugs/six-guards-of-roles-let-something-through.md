# Six guards of roles let something through

**Found by** an independent test of the roles in 0.6.0, and a seventh while they were mended.

**How it showed.**

1. The 25P03 that ends a blocker named the key of a row that its role may not select.
2. Another session of the same role read a temporary table with `ALTER … USING`.
3. It could also empty, rename and index that table, and draw from its sequence.
4. Any role could call an administrator's temporary function.
5. DDL in a `SECURITY DEFINER` routine took the caller's temporary domain for a column's type.
6. A view of `pg_authid` read with its reader's rights, and not its owner's.
7. `ADD COLUMN … DEFAULT` ran a function of a schema that the role may not use, and was refused only afterwards.

**Cause.** Each check was left to its callers. `require_own` had three, and types were looked up after the check for impostors.

**Fix.** Another session's temporary object is refused wherever a name becomes an object: in `Binder::need_on` for all that is bound, in the `Resolver` for DDL, and in `authorize_naming` and `sequence_by_key` for names that are found at run time.
`Catalog::relation` would have been one place, but an administrator's DDL must bind the views of all sessions again, and `regclass` must find their tables.
Types in DDL are looked up under `without_impostors`. `pg_authid` is a `Need` like any table. The 25P03 asks `Rights::may_read`, as `redact` does.

**Test.** The tests in `guards`.

**Cost.** Each draw from a sequence compares the first bytes of its name with `pg_temp_`.

# A text forgot that it came from a `name`

**How it showed.** `SELECT upper(n) FROM (SELECT 'é'::name::text AS n) s` gave `É`. Under the collation "C", which a `name` hands on, PostgreSQL gives `é`.

**Cause.** The binder looked for a `name` among an expression's own operands, and so lost it in a slot or a folded constant.

**Fix.** Every expression has a `Collation`, which its constructor derives from its operands, and which goes with it into the columns of subqueries, views, aggregates,
windows and set operations. The catalog's texts have "C". A routine's variables have that of the arguments of its call, which `Context` tells the functions that care.

**Tests.** `written::collations`, of which 20 lines differed before; `a_text_from_a_subquery_remembers_that_it_was_a_name`.

**Cost.** None seen. A comparison of `n::text` may use an index on the `name` again.

**The rest.** A column of `CREATE TABLE AS`, a field of a record and `COLLATE "default"` still did not count. The declared type of such a column or field now has the
collation (`Modifier::Collated`, new in the catalog's format 8), and so have `LIKE`, `%TYPE` and the table's row type. `COLLATE "default"` overrules it up to the next
column, subquery or call. The last lines of `written::collations` differed before. A change of such a column's type writes its table anew.

**Domains and dumps.** An independent review found these still wrong. The end of `written::collations` and `clients::a_dump_keeps_the_collation…` test them.

| how it showed | fix |
|---|---|
| A record's field of a domain lost it, and so did `LIKE` of a view | `Modifier::CollatedDomain`, also new in format 8. `CREATE TABLE AS` no longer refuses it |
| A dump lost it | The catalog shows it, and a column may say `COLLATE "C"` |
| `s text DEFAULT 'a' COLLATE "C"` was accepted and meant nothing: the default had swallowed the column's clause | A `COLLATE` outside brackets ends the default |
| A dump of `SET DEFAULT a AND b` did not restore, and one with `COLLATE` would have changed the column | Such a default is shown in parentheses |
| `COLLATE "default"` on a column or a domain of `name` meant nothing | 0A000; also on a domain over a domain, and on a change to one |

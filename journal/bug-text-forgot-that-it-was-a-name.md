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

**Left.** A domain has no room for a collation: `CREATE TABLE AS` refuses it, and a record's field of a domain loses it. The catalog does not show a column's, so a dump loses it.

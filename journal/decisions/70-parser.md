# A parser of our own, and lifting literals

## The problem
The SQL of the workload, of pgbench and of a ledger's back office has to be parsed, PL/pgSQL included. SQL that we
lack must get 0A000 and a mistake 42601. A hostile statement must not overflow a stack, since a panic ends the
instance. And pgbench's default mode sends `CALL settle(17, 3141…, …)` with new literals 100,000 times a second.

## Options
- **pg_query**, PostgreSQL's own grammar. Not built; judged from its documents and issues. It knows exactly what is
  valid. But it needs C and bindgen in every build, deep nesting overflows the C stack, and its tree has to be
  converted to ours. Each field that the conversion forgets is a clause silently dropped, which is the worst failure.
- **sqlparser**. Not built. It has no PL/pgSQL and rejects statements that pgbench sends.
- **Recursive descent by hand** (chosen, 6f6ab77). A clause that it does not know is an error by construction.

The price is that 0A000 and 42601 are told apart by lists: of statements, of object kinds, and of keywords that begin
features we lack. Valid but obscure syntax that is on no list gets 42601. It is never accepted wrongly.

Counting the parser's own recursion does not bound the tree: `a + b + …` is parsed by a loop but makes a tall tree,
and parentheses around such chains multiply their heights. So the parser tracks the height itself. Likewise `BETWEEN`
copies its operand, and thirty nested ones would make a billion nodes, so copies are counted too.

## Lifting literals
One pass over the bytes replaces each literal with a marker of its type, and the result is the key of the plan cache.

| release build, on a busy 32-core machine (load 39) | lift | parse alone |
|---|---|---|
| `CALL settle(…)`, 5 literals | 333 ns | 2,072 ns |
| the `UPDATE … RETURNING` of the interactive script | 615 ns | 11,327 ns |

(`cargo run --release -p conclave-syntax --example lifting`.) A miss costs binding and planning as well.

The danger is a literal that does not mean what a parameter means: `ORDER BY 1`, `DISTINCT ON (1)`, `date '…'`,
`numeric(5,2)`, `GROUP BY a + 1` matched against the select list, and `-2147483648`, an `integer` whose digits are a
`bigint`. The scanner lifts only where it is sure, declines what it does not understand, and a template that fails to
bind is run from its original text. A property test puts the literals back and compares the trees.

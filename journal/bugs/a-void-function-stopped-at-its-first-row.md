# A function that returns void stopped at its first row

**How it showed.** A function in SQL that `RETURNS void`, with the body `SELECT settle(id) FROM accounts`, settled one account and committed. PostgreSQL settles all.
One that `RETURNS SETOF void` gave rows, where PostgreSQL gives none.

**Cause.** A last query whose column is a void was taken for the function's result, of which only the first row is needed. PostgreSQL has no result there, unless it inlines a lone expression.

**Fix.** Only such an expression is a result. Any other query runs to its end (`gives_void`).

**Test.** `written::sets_on_demand`. The sum of the balances differed before.

**Cost.** None.

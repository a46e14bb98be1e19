# Statements that could not be cancelled

**How it showed.** In an independent review, seven short statements each kept a thread for minutes or hours, whatever
`statement_timeout` said. One for each thread took the hub out of the cluster.

**Cause.** Evaluating one expression, parsing and binding never pause, and rely on bounds. Those knew nothing of wide numbers, of comparing a
large JSON value again and again, or of lists that are searched for each of their entries. Two loops of the executor did not tick.

**Fix.**
- A wide number counts as effort by the square of its size, and a literal's exponent counts towards a statement's tokens.
- `array_remove`, `array_position`, `IN`, `greatest` and `least` count a composite value each time that they compare it.
- `ORDER BY`, `GROUP BY`, `DISTINCT ON`, `PARTITION BY` and a query's aggregates are limited to 1,664, as its columns are.
- `ANY` and `ALL` tick for each row of their subquery, and an expression with over 128 calls pauses after each.
- A cast of an array stops once its result is too large (see the entry on small requests that exhaust memory).

**Tests.** `interruptions::`, in the SQL simulation.

**Cost.** One row's expressions can handle about 90 numbers of 131,000 digits. Amounts of money are not counted at all.

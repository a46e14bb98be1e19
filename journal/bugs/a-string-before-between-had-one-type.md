# A string before `BETWEEN` or `IN` had the type of its first comparison

**Found by** an independent test of clients.

**How it showed.** `… AND '2024-03-28 15:00' BETWEEN value_date AND cut_off` was true with a cut-off at noon, and an `UPDATE` changed that row. It took a simple query.
A relative: `INSERT … VALUES ($1, $1)` into a date and a timestamp stored midnight, where PostgreSQL gives 42P08.

**Cause.** Strings are lifted out as parameters, and a parameter has one type. Shorthand uses its left side several times, and a literal gets a type for each use.

**Fix.** The binder notes each parameter whose type it has inferred. A plan that reads one again needs its literals, so the original text is planned. A copy that is converted to
another type gives 42P08, after which a lifted statement is planned from its text too. All the values of a row or a `SET` are bound before any is converted.

**Cost.** Such a simple query is parsed and planned each time.

**Test.** `written::a_lifted_literal_has_a_type_for_each_use`.

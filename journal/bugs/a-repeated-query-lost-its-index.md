# A repeated query lost its index

**Found by** an independent test of pipelines.

**How it showed.** From its fifth run a simple query scanned the table in place of a partial index on an expression, and failed on a row that the index leaves out.

**Cause.** A plan that needs its literals is given up for the text. Chains did not ask.

**Fix.** No chain takes such a plan of a simple query.

**Test.** `written::a_repeated_query_keeps_the_index_that_its_literals_match`.

**Cost.** Such a query is not pipelined to the hub, unless it is prepared.

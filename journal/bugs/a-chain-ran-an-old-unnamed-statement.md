# A chain could run an old unnamed statement

Found by reading, before any release had chains.

A chain's `Parse` of the unnamed statement takes effect only when the chain is answered, since its calls may be declined. A later `Bind` of that statement in the
same chain looked the name up in the session, and found the one from before. If that had been run often enough to be chained, it ran with the other's arguments.

Such a `Bind` now ends the chain, as does one after a simple query, which drops the statement. No other name can change within a chain.
`a_bind_finds_the_unnamed_statement_that_its_pipeline_has_left` compares both cases with PostgreSQL. It was not run before the fix.

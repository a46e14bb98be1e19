# Queries ran between an error and its `Sync`

Found by an independent review, by reading, before any release had chains. Random pipelines then showed it in 8 of 57 comparisons with 0.2.0.

A chain took `Bind`, `Execute` and a simple query for one call, since the query ends that transaction. But if the portal fails, PostgreSQL passes over all up to the next `Sync`,
queries included. The chain said `ReadyForQuery` and went on. So a second query took effect that its client knew to be skipped, and every later answer was taken for the next request's.

A simple query now only begins a call. `queries_between_an_error_and_its_sync_are_passed_over` failed before that.

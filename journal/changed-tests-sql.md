# Existing tests that the fixes of queries and of the schema changed

An independent review compared them with what they were before this round.

- `simulation/check.rs`: the lookup of the first table's tree became a helper, and a test was added. The old test asserts what it did.
- `simulation/reports.rs`: `start` became public. Nothing else differs.
- `compatibility/written.rs`, `clients.rs` and `value/tests/properties.rs` only gained tests.

It found none removed, and none less strict.

The review's own fix changed one line of `cases/meanings.sql`. It expected a stored call of a name with forms in two schemas to be refused.
That call works now, so the line compares its answer with PostgreSQL's.

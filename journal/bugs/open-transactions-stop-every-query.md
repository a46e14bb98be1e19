# Idle transactions made an instance refuse every statement

**How it showed.** A role kept transactions open until they had the instance's 128 MiB. After the next patch, even
`SELECT 1` got 54000.

**Cause.** Reading a manifest drew on the clients' budget. So the catalog could not be loaded, which everything waits
for. And one role could take all of that budget.

**Fix.** Manifests, the catalog and retrievals use `Database::begin_for_system`, which draws
nothing. A role may hold only as much as it leaves free.

**Test.** In `crates/sql/tests/simulation/large_work`:
`open_transactions_leave_memory_for_other_roles_and_for_the_system`.

**Cost.** A role's transactions get 64 MiB at most, where they had 128.

# 108. Splitting the executor

`Executor` had 193 methods in 24 files. Now `execute` evaluates expressions and queries, with each operator's state in a
type of its own. `Changer` (rows), `Definer` (the schema), `Interpreter` (routines) and `Responder` (answers) each borrow
it, and each uses only those before it (ee661a4).

SQL itself has a cycle: an expression calls a routine, which runs a statement. The one arrow back is a function pointer,
`Caller`, which returned a boxed future before too. Queries and expressions stay together, since a subquery is both.

`Script`'s flags became two enums, not one (948fedd). Where a transaction runs (`Site`) and whether it may have committed
(`Phase`) are independent: a remote session is in doubt at its commit, and remote again if the hub says that nothing happened.

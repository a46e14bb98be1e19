# One flat frame, and expressions that never wait

**Problem.** `settle` is five small statements, which should cost a few microseconds together. Yet any
read may have to wait for a page, a subquery or a function can stand anywhere in an expression, and a
client may stop a query halfway and go on later. All of this entry is reasoned; the figures are in
entry 77.

**Rows.** Operators that hand rows to each other allocate or copy at each join, and need separate
mechanisms for parameters, correlated subqueries and PL/pgSQL variables. Here all of those are slots
of one array, as SQLite's registers are. The price is that an operator which reads one row ahead (a
streamed aggregate, a window) must put that row back before it asks for the next.

**Waiting.**

| | why not |
|---|---|
| An `async` evaluator | Recursion needs a boxed future for each node of each expression. |
| A synchronous executor that fails on a miss and starts again | Quadratic for a scan of cold pages. |
| Two evaluators, one of each kind | Two copies of SQL's three-valued logic. |
| **A synchronous evaluator that halts at what may wait** | Chosen. The executor does the waiting, notes the result, and evaluates again. Quadratic only in the number of subqueries in one expression. |

**Routines** are flat lists of instructions, bound eagerly, with a statement that cannot be bound
compiled to one that fails. PostgreSQL binds each statement when it is first reached, which needs a
lock or an atomic for each, and would hide the routine from foresight. The catch is a routine that
changes the schema: after `TRUNCATE` its plans name a tree that is about to be freed. Because positions
and slots depend on the source alone, it is compiled again and goes on where it was. That is why a
record has room for 64 fields whatever it holds.

**Foresight is symbolic, and done once for each plan.** The design called for a partial evaluation of
each call. Walking the plan once, through its calls and conditions, leaves a list of keys as
expressions of the parameters. For `settle` the two branches touch the same keys, so the condition
drops out, and five keys remain.

**The planner has rules and no statistics.** A plan that changes because a table grew is a stall
nobody can explain. It can choose a poor order for a join of large tables; a cost model would be the
next step for the back office, not for the main job.

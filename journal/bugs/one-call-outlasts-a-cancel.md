# One call of a function, or one plan, outlasted any cancel

**How it showed.** It was known that one call could take seconds. An independent review found, for a role without grants, work that took hours:
`&&`, `array_replace`, `max` and `IN` over one long `jsonb` or `char` and many short ones; deep JSON; `has_table_privilege` with a long list; and planning
with many variables, keys of groups, schemas in the path, or constants that fail. A bank could make the *prediction* of `CALL settle(costly)` take
as long, on the hub too.

**Cause.** Work was guessed beforehand from the sizes of values, for a list of functions, and only within the executor. Nothing could stop it once begun.

**Fix.** What takes the time counts it: parsing a node of JSON, a power of ten, trimming padding, binding an expression (`value::fuel`).
- `Interrupts::run` tries work with a little fuel, and then again under a watch that looks for a cancel or a timeout. A hub declines instead.
  Stopped work may skip anything, since its result is thrown away; caches are filled only by work that was not stopped.
- Watched work runs beside the worker threads, and its role is held back meanwhile; or one such call for each thread would stop the instance. It is bounded too,
  but for the administrator's.
- Fuel that is burnt elsewhere, as in an aggregate's comparisons, brings the next pause nearer.
- Folding, estimating and predicting have a ration, and do without what exceeds it.
- A regular expression cannot be stopped, so its states times its text are bounded. A search path has at most 100 schemas.

Rejected: making functions asynchronous, which would cost every row; and a watch over a whole statement, since a caller that swallows an error could
then store or send a wrong value.

**Tests.** `hostile::no_work_on_values_outlasts_a_timeout_or_a_cancellation_by_a_second`, which measures processor time;
`security::a_role_cannot_take_the_threads_with_calls_that_never_pause`;
`interruptions::a_loop_of_comparisons_gives_its_thread_up`, and three more cases in `what_cannot_pause_is_bounded`.

**Cost.** A few counts for each expression. Work of over some milliseconds repeats those. A scan's filter on `jsonb`, arrays or rows, or with over 8 comparisons
of `numeric` or `char`, is judged after the whole row has been decoded. Large patterns on long texts got 0A000 ([since mended](large-patterns-were-refused.md)),
and a role's expression that computes for many seconds gets 54000.

**Left.** A role's call keeps its place at the gate for some seconds. A generated column, an index's expression and a domain's check outside an expression are
bounded but not watched; only the administrator defines them.

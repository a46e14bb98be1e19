# Many roles left another no memory, and nothing enforced the bound

**How it showed.** Each role may take half of what is free, so ten left a thousandth, and another's message of 100 KiB ended its connection. Apart from that, an
independent review had a role with no grants take 0.5 to 1.3 GiB that were not counted, and more would have been easy: by the results of scalar subqueries, the arrays of nested
`unnest`, the states of `max`, or 700 sessions that each kept a list of all sessions. Each session could keep tens of MiB in held cursors and old plans, and more in portals. Advisory locks were free, and a loop over `_pg_expandarray` made
ever deeper types, which are never freed.

**Cause.** There was no floor but that for statements. Those steps had no charge. And whatever has none could have had the kernel end the instance.

**Fix.** Beside the budget lies a reserve of a quarter as much, divided equally among the roles of the catalog. Each of those steps is charged, and such a type
is not made of another. For what is still not counted, the process looks at its own resident size every 50 ms. Near its machine's limit it gives nothing but the
reserve, and stops watched work, with 53200. Small transactions go on.

**Tests.** In `rights.rs`: `many_roles_together_leave_another_its_part_of_the_memory`, `an_instance_that_is_short_of_memory_does_only_small_work`,
`a_role_pays_for_the_values_that_the_steps_of_its_query_keep`, `a_role_pays_for_its_advisory_locks_and_for_what_it_is_told_of_sessions`,
`a_role_pays_for_many_cursors_portals_and_plans_of_which_each_is_small` and
`a_role_cannot_make_ever_deeper_types`. And `serve::the_alarm_sounds_only_if_the_process_nearly_fills_its_machine`.

**Cost.** The clients may hold a quarter more. An array that is a variable and is also unnested is paid for twice.

**Left.** The alarm knows nothing of other processes on the machine. It has not been tried on a machine that was really full.

# What a test of the fixes for roles found

**Who found them.** An independent test of those fixes, on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A role became a superuser. Its deferred trigger, hastened by a `SECURITY DEFINER` routine, set the search path of the rest of that routine. 0.6.0 and PostgreSQL have this too. | The trigger got its own principal, but shared the routine's configuration. | One function fires a duty for its principal. If that is another than the routine's, a change of the path or the role is undone, and gets 42501. | `a_hastened_trigger_cannot_set_the_path_of_the_routine` |
| A role without grants took an instance to 1.5 GB, with calls that never ran. 0.6.0 has this too. | Only the executor paid for a compiled routine, and predictions compile too. | The one place that keeps a compiled routine charges an allowance of its owner's. When that is full, the owner's others are forgotten. | `an_instance_keeps_only_so_many_of_a_roles_compiled_routines` |
| After 350 large procedures their caller got 53200, even for `SELECT 1`. This was new. | Kept routines used up the caller's share, and nothing evicted them. | The same. They no longer count against any statement. | `compiled_routines_take_nothing_from_their_callers_statements`, which replaces a test that demanded the refusal |
| The owner of a large table from 0.6.0 could not even grant on it. This was new. | Any growth beyond the limit was refused. | An object that is already over may grow by a sixteenth in each statement. | `a_role_can_alter_a_table_that_was_over_its_limit_when_it_got_it` |

**A second test** found that at first nothing was forgotten. A role's 161st large procedure was then compiled at each call, a hundred times slower, and a recursive one took 1.5 GB in copies.
In about forty cases it gained no rights through a hastened trigger. As in PostgreSQL, such a trigger can still change the routine's other settings, such as its time zone.

**Cost.** A role that keeps using over 64 MiB of routines has them compiled again and again.

**Still open.** No fix has been tried for these.

- Each column repeats its enum's definition, so a role's wide tables make the administrator's `ALTER TYPE` too large (`known_issue_a_roles_columns_do_not_keep_an_enum_from_being_altered`).
- The sixteenth by which a large table may grow compounds.
- A trigger's `WHEN` that calls into a closed schema gets 42501, where PostgreSQL succeeds.
- Parameters' defaults that each call the one before twice double the time of `CREATE FUNCTION`, which then ends with 08007.

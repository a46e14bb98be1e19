# A routine took its caller's table, and its caller's settings

**Found by** a review of roles in 0.6.0, and an independent test of the fixes. PostgreSQL has both.

| how it showed | cause | fix | test (`guards`) |
|---|---|---|---|
| A `SECURITY DEFINER` routine with `CREATE TABLE IF NOT EXISTS notes` fired the trigger of its caller's `notes`. | An object was an impostor only beside a namesake that exists. | One that the code would create counts as such a namesake. The binder notes those names, so a test with `to_regclass` or a caught error is covered too. | `a_routine_does_not_settle_for_its_callers_table` |
| A hastened trigger overrode the routine's `app.tenant`, time zone, modes of constraints and `lastval`. | Only the path and the role were guarded. | The routine gets all of them back. The trigger's settings are withheld until the session's own code next runs. | `what_a_hastened_trigger_sets_holds_only_for_the_caller` |

**Not chosen.** Refusing every table of an untrusted owner that the caller's path leads to would stop a routine that serves each tenant's tables. Refusing or dropping a trigger's settings would break one that notes in a setting that it has run.

**Cost.** A routine without a path that creates a table under a bare name, and gives it to a role, gets 42501 at its next call. A hastened trigger can still release its session's advisory locks, which are the caller's too.

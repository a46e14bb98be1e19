# A search stopped at a schema without `USAGE`

**Found by** an independent test of drivers.

**How it showed.** `current_schema()` named a schema that the role could not use. Its tables hid those of later schemas with 42501, and `nextval` of a text drew from its sequence in silence.

**Cause.** Only `$user` was left out of a path for want of the right.

**Fix.** A session keeps the whole path, and a transaction's catalog has it as the running code may search it (`Catalog::path_for`). That follows each change of role, grant or
principal, through `Executor::act_for`. A closed schema keeps its place under a name that none has, so a `SECURITY DEFINER` routine is compiled once for all its callers. Nothing new goes to a hub.

**Cost.** One lookup for each schema of a role's path, in each transaction, unless the path is just `public`. A routine with a path of its own and its caller's rights is compiled at each call
by a role that may not use one of those schemas. Roles that see one path differently share plans no more than those with different paths.

**Tests.** `written::closed_schemas`; `privileges::a_search_path_passes_over_a_schema_without_usage`.

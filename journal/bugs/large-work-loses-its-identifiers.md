# Large work that made a sequence or a routine lost every run to others' new tables

**How it showed.** Beside the audit's trades, adding a `serial` column, or a new key together with a function, got 40001 again and again (P56).

**Cause.** There were two. A draft takes the next free identifiers, and only a table's can be given anew at the commit. And several steps made a draft rest on
the whole catalog, so that any change ended it: looking for the comments on what it drops, filling a column from a sequence, reusing a load that drew from one,
and trying a cached plan that turned out not to hold.

**Fix.** A draft that has lost its identifiers takes the next ones above a gap, eight times as wide as what others took meanwhile. It commits them only if others are
still below. Nothing is reserved, so nothing is left behind by a death. Those steps now note only the comments and sequences that they use.

**Tests.** In `identities.rs`: `large_work_may_make_a_sequence_while_others_make_tables`, whose first form was the known issue, and `…a_routine_a_type_and_a_view…`.
Resting on the whole catalog also guarded every drop by accident, so `a_draft_notices_what_others_attach_to_that_which_it_drops` races eleven kinds of dependent against one.

**Cost.** Each such second run leaves at least 64 of 500 million identifiers unused. The first run is still lost, and so is a transaction whose client has seen the identifiers.
A draft that really lists the catalog, as a change of a domain or a type does, still runs again after any change of schema.

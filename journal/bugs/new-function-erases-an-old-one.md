# A new function erased an old one

**How it showed.** An independent review made a function in a migration that also indexed a large table. A later
`CREATE FUNCTION` replaced it in silence. If it was a trigger's, every insert then aborted its instance.

**Cause.** A routine's id, which is its key in the catalog, was the next schema version. A draft counts each of its
changes, but commits only the last state of each object, so the committed version was lower than ids that it had given.

**Fix.** The id is made from the routine's oid. For the kind, `write_change` now takes an `Edit` that names an object, and
refuses to replace or remove one with another oid, or to give a name or an oid a second owner. A draft's
commit takes out all that it changes before it puts anything in, so that the rule holds there too.

**Tests.** `identities::a_routine_that_a_draft_made_outlives_later_ones`, `a_draft_may_swap_the_names_of_tables_and_indexes`,
and `catalog::identity::tests`.

**Cost.** A draft's commit writes two schema versions for each object that it replaces. The format is the same.

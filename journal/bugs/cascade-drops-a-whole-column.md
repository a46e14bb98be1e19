# DROP TYPE … CASCADE dropped a whole column for one field

**How it showed.** An enum was one field of a composite type. Dropping it with `CASCADE` dropped the composite type and every
column of it, with the amounts in its other fields. PostgreSQL drops only the field.

**Cause.** Every user of a type but a table was removed whole.

**Fix.** The composite type loses only that field. If a table stores values of it, the statement is refused with 0A000, since
they would have to be written anew. Nothing is lost, but that form is still open: drop or retype the column first.

**Tests.** "A composite type loses only the field" in `cases/meanings.sql`, and
`identities::known_issue_a_stored_composite_cannot_lose_a_field`.

**Cost.** The refusal.

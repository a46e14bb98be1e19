# A foreign key outlived the unique key that it was made on

**How it showed.** In a replay of [the random migrations](../checks/check-of-migrations.md). With two equal unique keys, `DROP CONSTRAINT … CASCADE` of the one under
a foreign key left that in place. Its `ON DELETE CASCADE` then deleted rows that PostgreSQL keeps.

**Cause.** A foreign key went only with the last unique key on its columns.

**Fix.** It goes with the oldest that it could have been made on. If a later primary key was there too, it depends on whether the columns were named,
which is not kept. Then `CASCADE` is refused, and a plain drop leaves the foreign key on the other.

**Test.** `a_foreign_key_goes_with_the_unique_key_that_it_was_made_on`, seen to fail. **Cost.** That refusal.

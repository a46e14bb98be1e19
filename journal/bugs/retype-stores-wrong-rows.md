# A change of type stored wrong rows

**How it showed.** `ALTER COLUMN … TYPE` left orphans under a valid foreign key. A second `USING` in one statement saw the
first one's result. `DEFAULT '010'` and `CHECK (n > '10')` were read anew as the new type.

**Cause.** Whether a key's values were kept was guessed from the shape of the expression. Actions ran as they were written.
Literals are kept as text.

**Fix.** `define/retype.rs` makes all the changes of type in a statement in one rewrite, from the old row, and then verifies
every foreign key with such a column on either side. Only a cast of the bare column among integers, which keeps a value
or fails, and a change that rewrites nothing are spared that. Checks are verified, and indexes must still be immutable.
A key whose check is pending gives 55006. Actions run in PostgreSQL's passes. A literal whose type would change gets
its old type written into the text.

**Tests.** `cases/migrations.sql`, and `identities::a_rewritten_key_is_verified_against_children_that_come_meanwhile`.

**Cost.** Such a change reads the referring tables, and holds its table if others write it meanwhile. Widening a column
that has a check reads the table.

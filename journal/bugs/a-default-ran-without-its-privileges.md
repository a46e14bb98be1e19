# A cascade ran a default without checking its privileges

**Found by** an independent test of the roles in 0.6.0.

**How it showed.** A role without grants gave its temporary table a default that called a revoked `SECURITY DEFINER` function, and a foreign key with `ON DELETE SET DEFAULT`. It credited itself 1,000,000 cents. With a polymorphic function in a parameter's default it read any table.

**Cause.** `defaults_of` bound the default, and threw away the privileges that the binder had noted.

**Fix.** The binder is private to `plan`, and what it gives to other crates cannot be opened without a check. Only a view lends rights. See [1320](../decisions/1320-what-is-bound-is-authorized.md).

**Test.** `every_place` puts six forbidden expressions into 194 places. Three places failed before.

**Cost.** One check of privileges for each row that is set to its default.

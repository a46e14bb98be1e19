# The administrator's password was not normalized

**Found by** an independent test of the operator's tools.

**How it showed.** With a decomposed letter or a no-break space in it, no libpq client could log in.

**Cause.** Clients apply SASLprep. The server did so only for roles.

**Fix.** All three places that stretch a password do: roles, the administrator, and `conclave bench`.

**Test.** `the_administrators_password_is_normalized_as_clients_do`, which failed before.

# An error showed a row of a table in another schema

**How it showed.** In an independent review a role with `SELECT` on `public.accounts` was shown a failing row of
`ledger.accounts`.

**Cause.** The error had the table's bare name, which was looked up again to decide what to show.

**Fix.** It has the table's identifier, and the role needs `USAGE` on the schema as well. A null violation also sent the table's
internal name, with a zero byte in it; it now sends the bare one.

**Test.** `rights::an_error_goes_by_the_grants_of_its_own_table`.

**Cost.** Errors between instances have new fields, and so the protocol a new version.

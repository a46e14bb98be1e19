# A string beside a domain's value was not fitted to that domain

**Found by** an independent test of SQL.

**How it showed.** With a domain over `numeric(6,2)`, `lag(amount, 1, '1.234')` gave 1.234, and `array_position(ARRAY[amount], '1.234')` found nothing. PostgreSQL reads 1.23.
`nullif` of a `real` and another number gave a `double precision`, with more digits. `RAISE USING errcode = variable` had the message P0001.

**Cause.** Polymorphic types were resolved without domains. `nullif` converted what PostgreSQL compares across types. The parser filled in the message, and knew only a literal code.

**Fix.** `bind/domains.rs` gives such a string its neighbours' domain, also in the user's polymorphic functions. Checks, indexes and generated columns keep their meaning, since rows rest on it.

The elements of an array's literal were [checked only later](a-domain-was-passed-within-arrays-and-rows.md).

An independent test of upgrades found that `ON CONFLICT ((nullif(r, 0)))` then missed its own index, with 42P10. So did, in earlier releases too, a target with a literal date or array. It is now read as a formula is.

**Test.** `written::shared_types`.

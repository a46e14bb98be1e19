# A notification was garbled

**Found by** an independent test of what Conclave assumes of others.

**How it showed.** A listener in LATIN1 heard `M?ller 5 ?` for `Müller 5 €`.

**Cause.** The connection dropped the error of the conversion.

**Fix.** The session tries it first, and is closed with 22P05, as in PostgreSQL.

**Cost.** It is converted twice.

**Tests.** `a_listener_hears_nothing_that_its_encoding_would_garble` (session).

# An expired certificate stopped the cluster

**How it showed.** Two years after `init`, unless someone had heeded the alert, no process could connect to another, so none could restart or rejoin.

**Cause.** Peers judged each other's certificate by the time of day, although all have the same one.

**Fix.** A process judges them as of its own certificate's expiry at the latest. So one that nobody has renewed is accepted by those that still have it, and refused by
each that has a newer one. The cluster key must be proved as before.

**Test.** `security::a_certificate_that_has_expired_keeps_no_member_out_until_it_is_replaced`. It fails on the program before.

**Cost.** A leaked certificate no longer dies of age while it is in use. After a late renewal, copy `secrets/` to all hosts at once. Clients that verify the
server's certificate refuse an expired one, as they do PostgreSQL's.

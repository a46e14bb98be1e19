# The examples called a booked payment refused

**Found by** an independent test of clients and their rights.

**How it showed.** After a lost answer, the second attempt's look-up got 42501, or its login 53300. Both examples printed "refused".

**Cause.** They took any error outside a short list for a refusal.

**Fix.** Only the ledger's own rules, or a look-up that finds another payment, give "refused", and the rules not after an attempt with an unknown outcome. All else is "unknown".
To remember only that attempt would not do: it may have been made by an earlier run of the program. A bank's role looks up through `is_booked`.

**Cost.** A wrong password now gives "unknown" too.

**Tests.** `the_examples_never_call_a_booked_payment_refused` (compatibility).

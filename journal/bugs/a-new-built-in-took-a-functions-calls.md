# A new built-in function took the calls of the user's

**Found by** an independent test of upgrades.

**How it showed.** A procedure made its keys with the user's own `hashtext`. After the upgrade from 0.3.0 it called the built-in one, and booked a payment twice.

**Cause.** Bodies are bound anew, by PostgreSQL's rule that the built-in function comes first.

**Fix.** It comes first only if it is the older of the two. See [the decision](../decisions/610-the-vintage-of-a-routine.md).

**Test.** `levels::a_function_keeps_its_calls_from_a_built_in_one_that_comes_later`, and the tests in `catalog/vintage.rs`.

**Cost.** Two bytes in each new routine, from level 5 on. Until an upgrade is final, each instance reads the schema's version once a second.

# A block that was reserved in two transactions held values that had been given

**How it showed.** `SELECT nextval('s')` gave 301 from the instance's stock, when another instance had already given 512. `setval('s', 5300)` then reserved that too, and a
smaller step took the sequence back. PostgreSQL with `CACHE 1` goes wrong only if somebody draws between the two calls.

**Cause.** A value from the stock need not be the latest, and the client cannot tell.

**Fix.** A query that changes nothing looks at the sequence's row before it first draws from the stock, and drops the ranges after which another instance has taken one (`draw_level`).
Its value is then beyond all that had been given when it began, as in PostgreSQL. Draws for rows, in routines that write, and from a sequence with a `CACHE` are as before.

**Rejected.** Refusing a later `setval` of a session whose last draw was not the latest. It cannot be told from a plain one, and no retry would help that.

**Tests.** `a_block_that_is_reserved_in_two_transactions_is_nobody_elses`, which was an expected failure, and `queries_that_draw_in_turns_are_in_order_and_waste_little`.

**Cost.** Such a query reads one more row while the sequence is busy. If several instances run them in turns, most need a commit, and leave gaps. `CACHE` avoids both.
With eight clients on each instance that only draw, in one run of a development build on a saturated machine, 16,500 a second became 13,800 on one instance, and **21,500 became 6,500** on two, with every second value skipped.

# A lone client could not commit

**How it showed.** In an independent review, `BEGIN; SELECT … ORDER BY due LIMIT 1000; INSERT …; COMMIT` on 300,000 rows got 40001
nearly every time, with nobody else connected.

**Cause.** The write has the transaction run again, and the second run must give the answers of the first. Each worker took whichever
part of the scan came next, so ties in a sort, the order of groups and that of a key's partners in a join depended on timing.

**Fix.** Each worker takes one contiguous share of the parts (`parallel::consume`), and what they hold was already merged in the workers'
order. So the result is in the order that one thread would give, wherever the scan is cut.

**Test.** `spools::a_long_query_gives_its_rows_in_the_same_order_each_time`, in the SQL simulation.

**Cost.** Workers no longer even out their load: a query whose work lies in one part of its table uses fewer of them.

**Not covered.** A second run that is planned differently, or that spills where the first did not, can still give unordered rows in
another order. That is a 40001, never a wrong answer.

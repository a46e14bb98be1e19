# Differences in locks, levels and sequences that stay

**Problem.** Several silent differences from PostgreSQL had only been documented. One may stay if PostgreSQL promises nothing there, or if both answers are right for some serial order.

| difference | verdict |
|---|---|
| Under `REPEATABLE READ`, a bulk change searched the latest rows. | It showed a later commit. [Mended](../bugs/a-bulk-change-under-repeatable-read.md). |
| There, a foreign key accepts a parent that was committed after the first query, where PostgreSQL gives 23503. | Stays. Both are serial: the child comes after its parent here, and before it there. No orphan can come of it. |
| There, names are looked up in the latest catalog. | Stays. So are PostgreSQL's. |
| A query reads the old rows beside an open `TRUNCATE` or `DROP`, where PostgreSQL waits. | Stays. Both are serial: the query comes before a commit that has not been answered. Waiting would take a hold, and so a change of schema that stops all, for each open `TRUNCATE`. |
| A change of schema waits for no plain reader. | Stays. The reader is wholly before it on its snapshot, or gives the same answers after it, or gets 40001. |
| A `setval` stays if its run is lost. | Stays. The transaction makes the same call again or gets 40001, and PostgreSQL undoes no `setval` either. |
| `last_value` is ahead of the last draw after a death. | Stays. PostgreSQL's is after a crash, and no value is given twice. |
| `LOCK` was thought to miss a reader whose first answer is on its way from the hub. | It does not: the hub lists the reader too. `table_locks::a_reader_whose_first_answer_is_on_its_way_from_the_hub_is_not_passed` stops the origin at each point, and passed with no change. |

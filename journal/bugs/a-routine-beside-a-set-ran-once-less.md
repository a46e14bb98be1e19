# A routine beside a set ran once less than in PostgreSQL

**How it showed.** `SELECT generate_series(1, 2), count_up()` left a counter at 2, and in PostgreSQL at 3.

**Cause.** PostgreSQL works out the whole list before it sees that the set has ended, unless the set is only a part of a column. We join the set to the rows, and work out the list for each result.

**Fix.** If the list calls a volatile routine, the set gets one more row, which is dropped after the list has been worked out (`beside_set_and_its_end` in `bind/query.rs`).

**Test.** `written::ends_of_sets`.

**Cost.** Such a routine does its work once more for each set, as it does there.

**The second fix.** The first left out `nextval`, subqueries, casts that do nothing, and `ORDER BY`, on the guess that PostgreSQL's count there rests on its plan. It has a rule: it sorts first, unless a key needs the set.
That changes more than gaps. `SELECT generate_series(1, 9), random() r ORDER BY r` has one value of `r` there, and had nine here. `beside_set` now follows the rule.
A load of 300,000 rows with `nextval` beside a set took 3.3 s in a debug build, and one with the set in `FROM` 2.1 s.

**Not followed.** A set under a function in SQL that PostgreSQL's planner removes. It promises nothing about that, and it refuses `FOR UPDATE` beside a set.

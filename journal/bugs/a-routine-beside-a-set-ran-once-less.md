# A routine beside a set ran once less than in PostgreSQL

**How it showed.** `SELECT generate_series(1, 2), count_up()` left a counter at 2, and in PostgreSQL at 3.

**Cause.** PostgreSQL works out the whole list before it sees that the set has ended, unless the set is only a part of a column. We join the set to the rows, and work out the list for each result.

**Fix.** If the list calls a volatile routine, the set gets one more row, which is dropped after the list has been worked out (`beside_set_and_its_end` in `bind/query.rs`).

**Test.** `written::ends_of_sets`.

**Cost.** Such a routine does its work once more for each set, as it does there.

**Still open.** With `ORDER BY`, PostgreSQL's count rests on whether its plan expands the set before or after the sort; ours always does it before. Following that was not tried, nor was `FOR UPDATE`.
A list with `nextval` and no routine was left alone, since large loads have that form, and only the gaps differ.

**Review.** An independent review compared about 90 more statements with PostgreSQL. None ran a routine more often here. It still runs once less in a correlated subquery of the list,
or if the set is under a cast or a function that PostgreSQL's planner removes, as in `unnest(numbers)::int`. Following those was not tried.

# Small wrong answers, and differences that stored other rows

**How they showed.** An independent review listed short statements whose answers were not PostgreSQL's, and documented differences
that stored something else with no error. Each is given here with its cause and fix.

- Functions over one window were sorted for apart, and so broke ties differently. Equal windows now follow one sort.
- `= ANY (array)` took an array of an aggregate or a set function for a constant. Only parameters count as fixed now.
- A user's function hid the built-in with its signature. The built-in comes first, unless `pg_catalog` is placed later in the path. `pg_catalog.f`,
  syntax such as `TRIM` and bare names in stored text never mean a user's function.
- `IN` gave all its items one type. Now only those that name no column get one, and each is compared by `=`.
- Clauses were bound in another order than PostgreSQL's, which gave a parameter another type. They are bound in the same order.
- A comparison of rows was expanded by the parser, so each copy of a call ran. The binder expands it, and copies share their calls.
- `COLLATE "C"` was ignored by `lower`. It is refused on a column or a domain, in a subquery but for its order, and where letters matter.
- A CSV file with CR line ends was all taken for its header. That is error 22P04 now, as it was without a header.
- A write ran an open cursor to its end, and so called its functions for rows never fetched. A volatile cursor now reads on as of its start.
  So does any cursor beside one whose functions write, which it used to see.
- A change in `WITH` ran before the main statement. One that nothing reads now runs after it, and an upsert of a row that
  another part has changed is refused like any second change.
- `$user` in the search path was ignored. It names the role's schema while there is one that it may use.
- `SET DEFAULT` was promised for foreign keys, and refused. It works.

**Tests.** `written::small_answers`, against PostgreSQL, and `lines_that_end_in_carriage_returns_do_not_pass_for_a_header`.

**Cost.** Each transaction looks for its role's schema. A role that has one shares no plans with others, and its calls of `SECURITY DEFINER`
routines are not forwarded. Columns can no longer be declared `COLLATE "C"`.

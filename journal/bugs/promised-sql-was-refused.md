# Four kinds of promised SQL were refused

Each got 0A000, and had a test that was expected to fail. Those tests now pass.

- **A record that two branches fill with different fields.** Its fields were fixed by the last assignment in the text. Now an
  instruction that finds others has the routine compiled again for that call (`routine::reshape`). It is still refused if the other
  fields make it use other routines or tables, since its caller has been planned for the first. Test: `written::record_shapes`.
- **One bare name for functions of two schemas, in a view or a default.** All calls by one name were given one schema. If that
  changes the meaning, each call now gets its own, found by binding the text again, 64 times at most.
- **A user's type in the list of `PREPARE`.** A session prepares without a catalog, so the type becomes a cast at each use of the parameter.
- **`DROP TYPE … CASCADE` of a field of stored composite values.** The tables are written anew without the field. It is still
  refused if the column has a default, a check or an index, whose text may spell the field out.
  So it is if a view or a default has a literal of the type, which `CASCADE` used to take along.

The last three are in `written::named_objects`.

**Changed tests.** Lines of `stale_values.sql`, `late_lookups.sql` and `meanings.sql` that demanded these refusals are now
compared with PostgreSQL.

**Cost.** A call that takes the other branch compiles its routine. Dropping such a type rewrites tables, which PostgreSQL need not.

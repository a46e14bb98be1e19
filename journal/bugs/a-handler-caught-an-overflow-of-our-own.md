# A handler caught overflows that PostgreSQL does not have

**How it showed.** `'2202020-10-05'::date > localtimestamp` got 22008, and a routine stored the value of its `WHEN OTHERS`. The variance of numbers near 10^131071 got 22003.

**Cause.** We convert a date to a timestamp to compare the two, and keep an aggregate's sums as plain `numeric`. PostgreSQL compares across the types, and its sums have no limit.

**Fix.** Both are 0A000. A cast knows whether a comparison has added it, so a cast that the user wrote still gets 22008.
Turning a far date into a timestamp just below infinity would give the right answer. It was not chosen, since such a value could reach a plan's text or a key's bound.

**Test.** compatibility `beyond_ranges`.

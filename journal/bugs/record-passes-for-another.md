# One PL/pgSQL record passed for another

**How it showed.** An independent review had `settle` store 1.5 in a `bigint`, by two field names that it found in seven minutes.

**Cause.** A record's fields were checked at run time by a 64-bit hash with a fixed key.

**Fix.** Each source numbers the lists of fields that it meets, by comparing them (`Shapes`). The numbers outlive a recompilation,
and tell the versions of a row type apart. A longer hash was rejected: it only moves the price.

**Test.** `stored_types::no_value_passes_for_one_of_another_type`.

**Cost.** None at run time.

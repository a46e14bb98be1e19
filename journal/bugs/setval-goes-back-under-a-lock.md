# Values were given twice although a lock kept all who draw away

**How it showed.** Real processes under kills and pauses gave six values twice among 1.2 million, after `LOCK t; SELECT
setval('s', last_value + 5) FROM s`. No fault was needed. Reading found the rest.

1. An open transaction went on showing serials of a table that another had locked, or values from the stock of before a `setval`.
2. A `setval` that went onwards from `last_value` went back, if a range had been taken between the two.
3. Under an advisory lock, `nextval` and then `setval` of that plus 99 reserved values that another instance had given.
4. With nobody else connected, a transaction that had looked at an unused sequence got 40001 at its `setval`.

**Cause.** A confirmation is free if nothing has been read since the last, and a draw was no read (1). Which way a `setval` goes
was judged from a look of its own, and one back was taken to be asked for (2, 3). A value from the stock is not the latest (3).
A replay worked the place of a sequence with no row out from its present definition (4).

**Fix.** A draw has the schema version checked again before its answer leaves, also in a draft. `keep_onwards` judges a move
from where its client saw the sequence: the stock is given back, or else the run is repeated, which is 40001 if the value was shown.
A session that keeps an advisory lock remembers its last bare draw for its next transaction. The tape keeps the whole place.

**Rejected.** Drawing past the stock under a lock, which would cost a commit and a stock for each payment that takes one.

**Test.** The last five of `sql/tests/simulation/shown_values.rs`, each seen to fail.

**Cost.** A statement of an open transaction that only draws is now validated like one that reads. A block that is reserved in two
statements gets 40001 at its first try if another instance has a later range. Forwarded draws have a new field.

# The arguments of a statement took memory without charge or limit

**How it showed.** `EXECUTE p(repeat('x', 16000000), ...)`, 2 KB from a role without grants, took 1.6 GB. With 65,535 arguments it would have
taken any machine's memory. In a `Bind`, `9e131071` stands for 54 KB.

**Cause.** Only the message was charged. Its values were made all at once, and weighed only if the transaction stayed open.

**Fix.** A role pays for each argument before the next is made, and for as long as its step is kept. Nobody's may exceed 256 MiB.

A relative: a session that waits for a lock read up to 1 MiB ahead without charge, which is 5 GiB for one role's connections. That is now paid for too.

**Tests.** `rights::arguments_are_paid_for_as_they_are_made`, and `a_role_pays_for_what_is_read_ahead_while_it_waits` in `wire`.

**Cost.** A role's statement with over 512 bytes of arguments takes the budget's lock for each further one. A large one counts both as a message and as values.

# A batch of inserts goes to the hub, and assumes what it would read

**Problem.** A `COPY` ran at its origin and fetched every leaf that it wrote. With random keys, eight clients took the same leaves from
each other, and were 20 times slower than one. Beside payments, it took their leaves from the hub.

**Design.** An insert reads only that its unique keys are free and that its parents exist. From 24 rows on it *assumes* both, and touches
no leaf. The origin parses, checks, encodes and asks the runs about each key. It then exports its point reads, assumptions and writes. The
hub turns them into ordinary reads and commits, with the reply in the redo record like any forwarded transaction. It runs no SQL.

**Why it is right.** Nothing leaves a transaction before it is validated, and validation begins by settling the assumptions, wherever
it runs. The schema version is one of the exported reads. A wrong assumption is a conflict, after which the transaction runs again without any, and so
gives the error that it always gave. What the origin learned of the runs names its generation, and is used only under the rule of journal 150.
An open transaction has the hub judge its reads after each statement, and sends the writes with its `COMMIT`.

A parent is assumed to *exist*, whatever its value, so an upload that refers to accounts does not conflict with their balances.

**Not chosen: forwarding the `COPY`'s text.** The hub would parse for all instances, and do the cold look-ups.

**Left as it was.** A transaction that has scanned a range, or made a tree, settles its assumptions at its origin. `ON CONFLICT` assumes nothing.

**Measured** once, on a 32-core machine that others kept at a load of over 100. Eight instances; 200,000 rows with two random unique keys, 5,000 to a `COPY`: 4.2 s through one
client and 2.4 s through eight, both including the shell that makes the rows. On eight real machines the hub's one redo log bounds all batches together at about a million rows a
second, where bd4fd95 loaded 4.4 million *sorted* rows a second through eight logs. That is the cost. A `COPY` of millions of rows avoids it (journal 162).

# An independent attack on the late fixes of SQL, forwarding and hostile clients

| fix | how | found |
|---|---|---|
| changes in `WITH` | Thousands of random statements of up to four parts, with triggers, cascades, sequences and routines that read, write or catch errors; tables and the order of effects compared with PostgreSQL | [a row changed twice](../bugs/a-row-that-kept-its-values-was-changed-twice.md), [`RETURNING currval`](../bugs/returning-currval-gave-the-last-value.md) |
| the same, at size | Nine moves of 400,000 rows, on this program and on 4868311 | [honest moves refused](../bugs/a-large-move-was-refused.md) |
| locking and held cursors, records, keys beside `AFTER` triggers, the first statement of a message | 50 written cases against PostgreSQL | nothing |
| work that a cancel stops in the middle | A build that first stops every plan and value after a random amount of fuel, under the comparisons with PostgreSQL | no panic, and no wrong or cached result |
| what sees no cancel | Fifteen statements that are hard to plan | [the planner and stored formulas](../bugs/planning-and-stored-formulas-ignored-a-cancel.md) |
| a hub gives a request up | Read. Between the applying of a commit and the return of `Script::run` nothing is awaited, and a hub makes no batch or draft. The origin refuses for lack of time only while nothing is outstanding. | nothing |
| a dead hub's notes | Read. A block has one content and names its place. Every stretch that is not read raises `whole_from`, and any other failure leaves the outcome unknown. | nothing |
| manifests | Read. Each edit raises the revision in the commit that changes the rows, and the header is read again after them. A removal that is cut short is found and finished by the next sweep. | nothing |

What still differs, and is no defect:

- Where PostgreSQL hashes a subquery over a change in `WITH`, it completes that change earlier than we do.
- At a commit PostgreSQL rewinds a held cursor that could scroll, and calls its volatile functions again. We call them once for each row.

What is refused:

- A move within one table has the limits of an ordinary transaction, as it had before. It is a known issue; no fix was tried.
- A regular expression with counted repetitions, such as an IBAN's, takes texts of 64 KiB where it took 256. docs/sql.md has the limit.

## A third review, of those fixes

It read them, and compared about 80 written statements with PostgreSQL and with 4868311, some on 120,000 to 400,000 rows.

- [A large change in `WITH` overwrote what a trigger had written](../bugs/a-large-change-in-with-overwrote-a-trigger.md). That is mended.
- A large change in `WITH` that calls a routine which draws from a sequence gets 54000, and did not on 4868311.
- The runs that a message needs for its own `LOCK`, index or `setval` count against the timeouts of its earlier statements. So one that fits
  its `statement_timeout` can get 57014 with nobody else connected. Send those statements one by one.
- A large change in `WITH` checks its parents before another part's cascade has run, and gets 23503 where PostgreSQL cascades.
- No stopped plan is kept, a row that kept its values is noticed at size too, and a terminated session answers no later message.

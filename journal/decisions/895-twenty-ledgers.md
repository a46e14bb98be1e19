# Twenty ledgers, half of them held back

## The problem

The headline rate was measured on our own ledger, and the other eleven were written by people who knew the router. Small changes
of style, such as `IF FOUND` or noting `session_user`, were seen to cost most of that rate. A fix that is tuned on the known cases says nothing of the next one.

## The decision

Twenty ledgers were written from docs/sql.md alone, without reading the router or the prediction, and split before any was run. Ten are
for tuning and ten for judging. Every kind of ingredient is in both halves, in another form.

They keep the bench's contract, `settle` and three tables, so that the client still checks every acknowledged transfer itself. So fees
accrue in other tables and do not leave the balances, and the client always sends one `CALL`. A payment that an application sends as several statements is not covered.

| to verify a ledger's other tables | |
|---|---|
| a model of each ledger in the client | Not built. It trusts no sum of the server's, but every ledger would be written twice. |
| a function that raises an error | Not built. One that checks nothing passes unseen. |
| a view of names, found and expected values | Chosen. The client compares and counts the rows. The server computes both sides, which is weaker than the check of the three tables. |

Other tables refer to `accounts` by foreign keys, so one ledger's would have kept the next load from dropping it. All of them are now in one schema, which the load drops first.

PostgreSQL is compared at its best: every ledger takes its locks in one order, as a deadlock costs it a second, and the multiple is of
its highest median over all the connection counts and both forms.

## What went wrong

- Conclave refused `INSERT INTO entries VALUES (v_entry.*)` with 0A000. `INSERT … SELECT v_entry.*` works. Nothing else was refused.
- The first `statement.sql` updated both accounts from a `WITH` query of two legs, a `UNION ALL`. Its books verified on Conclave. On PostgreSQL 15 at
  `READ COMMITTED`, 615 transfers had 1,134 entries: the update passed over some rows in silence, presumably when it checked a changed row again. It now joins one row, and verifies on both.

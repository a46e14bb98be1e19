# The first statement of a message was not in its block

**How it showed.** The audit's clients sent `DECLARE c CURSOR …; FETCH …` as one simple query, and got 25P01. So did `LOCK t; SELECT …`.
`SET LOCAL` and `SET TRANSACTION` in that place worked, with a wrong warning. In PostgreSQL such a message is an implicit transaction block.

**Cause.** A statement counted as in a block only if another had run before it in its transaction.

**Fix.** Each statement carries how it was sent (`Sent`), to the hub as well.

**Test.** The end of `compatibility/cases/transactions.sql`, against PostgreSQL. **Cost.** None, but that the message to the hub changed (protocol 34).

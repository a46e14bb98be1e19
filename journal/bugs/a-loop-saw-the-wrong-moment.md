# A routine's loop still saw the wrong moment

**How it showed.** An independent review attacked [the fix of loops](a-loop-read-stale-balances.md). These stored other rows than PostgreSQL:

- a loop that joins the catalog, or locks in one part and calls in another, called all its functions before the first turn;
- a query that reads a setting, itself or by a stable routine, did not see what the turns set;
- a row's error came before the first turn, so a handler found none of the earlier turns done, and a loop that leaves early failed;
- a procedure under a handler or `EXECUTE` read one row at a time, where PostgreSQL reads ten;
- a turn could write a table anew that a stable function of the query had yet to read, and a loop that was left still kept its tables from that.

**Cause.** The first fix made a cursor only of some loops, and knew only the tables that the query names.

**Fix.** All of those are cursors, and a cursor shows the catalog of its start. A loop that is read ahead keeps a row's error until PostgreSQL would have read so far.
A loop ends when control leaves its instructions.

**Test.** `written::loops`. Its script differed before.

**Cost.** A loop that has been read ahead, or has a literal time, gets 0A000 if a turn changes the time zone.

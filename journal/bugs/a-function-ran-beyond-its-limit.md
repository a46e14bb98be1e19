# A function ran beyond its limit, and a loop read the clock ahead

**How it showed.** `SELECT charge_all() LIMIT 2`, of a function in SQL that gives a set, charged every account. PostgreSQL charges two. So did `SELECT INTO`, `EXISTS` and a cursor.
A loop over a query with `clock_timestamp()` got times from before its first turn for all rows, where PostgreSQL reads ten, and then fifty at a time.

**Cause.** A function always ran to its end before its first row was used. The clock was not among the things that make a loop a cursor.

**Fix.** In a select list such a function pauses after each row, if its last query would be a cursor in a loop (`routine::Paused`). It has its own rights and path only while it runs.
The clock counts, also through routines.

**Test.** `written::sets_on_demand`. Its script differed before.

**Cost.** A cursor in the middle of such a function gets 0A000 after `ROLLBACK TO`. A loop that reads the clock cannot have its tables written anew by its turns.

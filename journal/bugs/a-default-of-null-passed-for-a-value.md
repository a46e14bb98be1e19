# A default of NULL passed for a value

**Found by** an independent test with Debezium.

**How it showed.** Each NULL of a column with `DEFAULT NULL` arrived as the text `NULL`, as false or as 0.

**Cause.** The catalog showed the default as it was written. Debezium knows only PostgreSQL's forms, and puts the default in place of a NULL.

**Fix.** Any literal, with any casts, is shown in PostgreSQL's form, and a `DEFAULT NULL` that changes nothing is not shown. What is stored is as before, so old tables are mended too.

**Test.** `written::migrations`.

**Cost.** None.

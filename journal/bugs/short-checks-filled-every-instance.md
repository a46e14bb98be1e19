# Short checks filled and stalled every instance

**Found by** an independent test of the roles in 0.6.0, and for domains by a review of the design.

**How it showed.** A check of 290 bytes, `BETWEEN` nested 16 deep, took 57 MiB on every instance. 5 KB of DDL took 1.2 GiB, and stopped all payments for 7 s. Sixteen such domains took 900 MiB.

**Cause.** The quota counted stored bytes. Every instance binds each formula when it loads the table, and `BETWEEN`, `IN` and `CASE` copy an operand. A role's compiled routines were likewise kept for nothing.

**Fix.** A formula has a weight, which the quota and the rest between changes count. Binding stops at 8 MiB for a table, and a role's object may have 2 MiB with its texts, types and constraints. Columns count too. A role pays for its compiled routines while they are kept. See [1321](../decisions/1321-the-weight-of-a-definition.md).

**Test.** The tests in `weights`, and `drawn_definitions_of_a_role_fill_no_instance`.

**Cost.** A role's 32 MiB hold about 5,000 tables of ten columns, where they held over 8,000. A role rests for a microsecond for each such byte of an object that it has changed.

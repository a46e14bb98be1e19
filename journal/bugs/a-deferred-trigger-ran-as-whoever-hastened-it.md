# A deferred trigger ran with the rights of whoever hastened it

**Found by** an independent test of the roles in 0.6.0.

**How it showed.** A role left a deferred trigger pending on its own table, and called an administrator's `SECURITY DEFINER` routine that says `SET CONSTRAINTS ALL IMMEDIATE`. The trigger made the role a superuser.

**Cause.** A `Duty` had no principal. Only the commit happened to act for the session.

**Fix.** A duty can be deferred only through `Executor::defer`, which notes the principal. It runs for the session, unless that same principal hastens it. See [1320](../decisions/1320-what-is-bound-is-authorized.md).

**Test.** `guards::a_deferred_trigger_gets_no_rights_from_whoever_hastens_it`.

**Cost.** A duty is 24 bytes larger.

# A role that was held back got 57P03 or 08007; a loop of changes filled the audit log

**How they showed.** By reading. A request that waited at the gate, behind its own role's long statements, passed its deadline and was taken for one
that a failure had blocked. And each committed `ALTER ROLE ... PASSWORD` or `TRUNCATE` wrote a line, without a quota.

**Fix.** The gate moves the request's deadline on by as long as it has kept it waiting (`Pace::hold_back`). The changes of a role with limited rights
have a quota for each role *and each change*, so that no flood of one can hide another; the rest is counted.

**Tests.** `rights::a_request_that_is_held_back_is_not_taken_for_one_that_a_failure_has_blocked`, and
`hostile::a_loop_of_changes_writes_few_audit_lines_and_hides_no_other_change`.

**Cost.** During a failure, a role that is held back learns of it later by its waits at the gate. A role's 21st like change within two seconds is only counted.

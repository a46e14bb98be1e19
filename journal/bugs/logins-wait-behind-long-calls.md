# Logins waited behind a role's long calls

**How it showed.** On a very full machine, `security::huge_statements_starve_nobody…` failed because logins took over 30 s.

**Cause.** Logins that compute for more than their share are held back, and passed through the same gate as roles. Each step of a login then waited for a whole call,
such as the parsing of a huge statement. So one role could keep others out, and the administrator, and requests to cancel. It was so at 49c9f45 too.

**Fix.** Logins have a gate of their own.

**Test.** `server::logins_that_are_held_back_wait_for_no_roles_long_call`. The first test is unchanged. It took 30 s of its 90 beside other work on every core, and now passes within 54 with seven tasks to a core.

**Cost.** A flood of logins and greedy roles each get half of the threads' worth, beside the workers. They had one half between them.

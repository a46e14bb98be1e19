# A role filled the log

**How it showed.** In an independent review five short statements of a role with no grants wrote 100 MB of log.

**Cause.** The audit log took the whole message of any 42501, and `RAISE` can make one of 16 MiB. Nothing limited the number of
lines either.

**Fix.** A message is cut to 160 bytes, and one that a routine has raised is left out, since it may hold a row. Logins, wrong
passwords and denials have quotas (`wire::audit`); what exceeds them is counted.

**Test.** `hostile::a_role_makes_the_instance_keep_and_log_little`, and the test in `audit.rs`.

**Cost.** In a flood, the log has a count in place of each line.

# Listing the sessions aborted an instance

**How it showed.** In an independent review a role opened 3,600 sessions with database names of 9,900 bytes. Reading
`pg_stat_activity` elsewhere then aborted their instance.

**Cause.** The names were kept whole, and the report exceeded the 32 MiB that the mesh asserted.

**Fix.** The names of users and databases are cut to 63 bytes at login, as in PostgreSQL, and [the mesh takes any length](bug-
long-error-kills-the-hubs.md).

**Test.** `hostile::a_role_makes_the_instance_keep_and_log_little`, and `a_message_of_any_length_arrives_whole_and_in_its_turn`.

**Cost.** None.

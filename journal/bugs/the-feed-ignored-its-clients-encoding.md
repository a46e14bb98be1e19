# The feed ignored its client's encoding

**Found by** an independent test of what Conclave assumes of other programs.

**How it showed.** A subscriber in LATIN1 stored `JosÃ©`, and its updates and deletes by such keys found no row.

**Cause.** `pgoutput`'s messages were always written in UTF-8, and replication commands read so.

**Fix.** Values, names, commands and their answers are converted as those of SQL are. What cannot be gets 22P05, and the slot stays before it.

**Test.** `feed::the_messages_are_in_the_clients_encoding` compares them with PostgreSQL's.

**Cost.** One comparison for each value.

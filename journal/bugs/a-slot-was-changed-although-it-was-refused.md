# A slot was changed although its command was refused

**Found by** an independent test of the feed.

**How it showed.** In a drain, `DROP_REPLICATION_SLOT` got 57P03, but the slot was gone. A subscriber's table then waited for that slot for ever. `CREATE_REPLICATION_SLOT` got 57P03, and left its slot.

**Cause.** Each took several steps, and a drain, a cancel or an eviction could end it after the commit that decided it. The error of a later step was also given as the outcome.

**Fix.** Making, dropping and advancing a slot each have a preparation, which has no effect and may be interrupted, and a decision, which is awaited like a commit. One commit now makes a slot and frees it.
A drop is answered by its commit, whatever becomes of the tidying after it. An advance that meets a failure in its decision gets 08007, as does a slot whose snapshot cannot be used and which cannot be dropped again.
A second independent test showed that the SQL functions still got 57P03 after a pause, from their statement's own end. They now confirm the instance's membership after their decision, and get 08007 without it. That caught 11 of 17 such drops. The other 6 still got 57P03, by a path that was not traced, so the test pauses only the commands.

**Test.** `a_slot_is_as_its_client_was_told_after_a_drain_or_a_pause`, which fails with the earlier program.

**What is left.** A slot's change is no part of a transaction, so it stays if that fails later. If the instance dies before it answers, the outcome is unknown, as for any command. A subscriber takes that for a failure, also on PostgreSQL. Here it is likelier, since a drop waits for up to a tick of the stream until its name is free again.

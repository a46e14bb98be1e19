# The import held up its source

**How it showed.** An independent test of the connectors found the first three, and read the last in the code.

| case | cause | fix | test in `import/source.rs` |
|---|---|---|---|
| With `synchronous_standby_names = '*'` the import became the synchronous standby. The source committed nothing during a snapshot, and otherwise confirmed commits that its standby lacked. | The stream reported a flushed position. | It reports none. See [1331](../decisions/1331-a-stream-that-confirms-nothing.md). | `it_never_stands_in_for_a_synchronous_standby` |
| Beside a paused command the source could not stop. | `wal_sender_timeout` was 0. | It is 20 s, and the stream is closed during a comparison. | `the_source_forgets_its_wal_and_can_stop_beside_a_paused_command` |
| Each command that was killed while it waited for a snapshot left a slot, also after `--abandon`. | Nobody knew its name. | Every connection holds an advisory lock, by which the next attempt ends it. | `commands_that_are_killed_while_they_wait_leave_no_slot` |
| A `TRUNCATE`, and all behind it, waited for the whole copy or comparison. | Each reader locked all tables throughout. | A reader locks one table for one range, and is ended within 2 s if somebody waits for it. A table that was written anew is copied or compared again by itself. | `a_truncate_does_not_wait_for_the_copy` |

**Cost.** The source keeps about 15 s more of WAL, and reads its WAL again to advance the slot. A batch that takes the cluster over 20 s costs a new attempt.

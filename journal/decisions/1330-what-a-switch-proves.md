# 1330. What a switch proves

## The problem

The import checked once, and then trusted its own notes. Six ways to exit with 0 and differing sides [were found](../bugs/import-switched-without-proof.md).

## The design, and what else was considered

| question | chosen | not chosen |
|---|---|---|
| Has the fence been closed ever since? | The `xmin` of the function, of each trigger and of each column, with the timeline and a random text, stored by the switch's own transaction. | Looking whether it is closed now, which misses a fence that was opened and closed. Comparing all rows, which the cluster's writers have changed by then. |
| Is the schema the same? | `pg_dump` again, behind the fence, on a thread. | A longer fingerprint: a list that someone must remember. The versions of all catalogs: temporary tables would change them for ever. A dump just before the fence leaves a gap. |
| Generated values | The keys of the rows written since the comparison. A key is forgotten once both sides have the same row, so few are left behind the fence. | Having the source evaluate the expression, which need not give what it has stored. Looking only once: the stream can bring a commit before the source shows it. |
| Sequences | Held by an `ALTER SEQUENCE` that is rolled back. | Capping them for good: the way back's one `DROP SCHEMA` could not undo that. |
| `DISABLE TRIGGER` | An event trigger, which goes with the fence's schema. | For other roles than superusers, a check and a rule on each table: they take exclusive locks, break `WITH … DELETE`, and miss `TRUNCATE`. |
| A difference that is new at the switch | It stops the command once. | Only printing it, just above "Done". |
| The source is not as the switch left it | The slot is dropped and the keys are validated all the same, and then the command fails. | Failing at once, which would leave the source keeping its WAL. |

The last position before the switch is taken by a commit that waits for the source's synchronous standbys, so they have the fence.

The dump has since moved before the fence: see [1332](1332-a-stamp-of-the-catalogs.md).

None of the alternatives was built or timed.

# Refusals that stay

Each has a `known_issue_` test, most in the session's `refusals.rs`. The options below were reasoned about, and **not built**.
What was tried for [listings beside a copy](../bugs/a-copy-appears-late.md) and for [a copy that replaces a view](../bugs/a-copy-cannot-replace-a-view.md) is in those entries.

| refusal | option | why not |
|---|---|---|
| A replay of over half a million readings of the clock | A coarser clock, or a denser tape | The first breaks the order under locks, and the second only moves the limit. Spilling the tape would mend it. |
| Debezium's incremental snapshot gets 40001, and skips the rest of its table | Give `READ COMMITTED` to each role with `REPLICATION` | One that also pays could then overdraw an account, and no administrator would have chosen that. A writer whose answers have changed has no place at its commit. |

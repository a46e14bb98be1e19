# What clients of the feed take to rise

**Transactions' identifiers.** Debezium calls `txid_current()`, so it had been made of the instance's clock. With one clock an hour ahead, a transaction that began after another
had committed got a smaller one. A program that orders its outbox or its audit trail by them would be misled.

| option | against |
|---|---|
| Refuse it in transactions that write | Audit triggers use it. |
| A counter in the root tree | Each call would take the catalog's leaf from every instance. |
| Ask the control node | It goes back when that changes, which is only a narrower bug. |
| **The first two rounds of a tick:** learn every member's latest time, and tell them a later one | Two round trips, and a wait for a silent member's eviction. Not measured. |

The time is in memory, so it can still go back if all instances stop and their clocks are then behind it. `pg_current_snapshot` stays refused: nothing knows which identifiers are open.

**Unrelated commits.** The logs are merged by logical clocks, which count each instance's work. One client that committed `IIIIU` six times through two instances was sent
`IIIIUIUIUIUIUIUIIIIIIIIIIIIIII`. The design allows that, but the manual did not say so. A segment's commits are now also sorted by their times, which never fall from a commit to one
that rests on it. Across segments they may still swap. To end that, every commit would have to wait for the other instances, so the manual says it instead.

**Retention.** Accepting it was an option of the publication, which `pg_dump` cannot know, so a dump did not load. It is now the table's parameter `retire_silently`, which `reloptions` carries.

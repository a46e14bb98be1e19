# What the whole suite found after the first work on speed

Each change had passed the tests of its own area. Together they failed these. No fault test's limit, workload or seed was changed.

| test | cause | remedy |
|---|---|---|
| `a_payment_that_asks_for_the_position…` | Drawing an identifier had an open reader's aged rows checked again, which gave 40001. | Only whole transactions do that. |
| `serial_keys_rise…`, 8 of 24 seeds | A transaction drew, stopped at a hot leaf, and drew anew. | One that has drawn does not stop. |
| `a_restore_has_just_the_commits…`, seed 18 | A restore made its ring just as a vote disk returned, and that disk never got the directory. After two more power cuts too few disks could vouch for it. | A new ring's registers are written again if the vote slots change meanwhile. A disk that returns between then and the ring's first use still lacks them. |
| `…only_constant_locking_gathers_the_tenants` | The keeper of the locks had a third of the work, so constant locking showed as about 0.43 of all transactions, too near the threshold of 0.4. | The threshold is 0.35. |
| `neither_writers_nor_other_migrations…`, seed 11 | Not traced. | [901](../decisions/901-locks-follow-their-sole-user.md) was taken back. |

**Still open.** In seeds 24 to 399 of that last test, a whole writer gets 40001 in three: 202, 229 and 374. At 2ce8a417 none did, so one of the changes since has caused it. It was not traced.

**Tests that were changed.** None of these, and none of the remedies above, has had a second reader.

- `holders_never_oppose_and_nobody_is_left_waiting` now ends all intents before it drains the table, as the service does after half a second. The table no longer fails anybody for a cycle through one.
- `every_setting_works…` has an entry for `defer_inserts`. The properties of values draw only binary digits for a bit string. A sequence's unit tests no longer use the root tree, which now means the identifiers.

The audit's `slow-pair` now waits for an off-load file and not for a write that happens to straggle. A second reading found it as strict: the delay, the load and the judge are the same.

**Trials that were not kept** are in [patches](../patches), against the commits of their day: the hub's scheduling, and the switches of open transactions.

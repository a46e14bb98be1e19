# Names had a case beyond ASCII, a `WITH` ran ahead, and a timeout came too late

Three leftovers of an independent review. Each test was seen to fail.

| how it showed | cause and fix | test |
|---|---|---|
| `upper`, `lower`, `initcap` and `ILIKE` changed the `é` of a `name` | A `name` has the collation "C". The binder now picks forms for ASCII if an argument is one, or is computed from one | `only_the_ascii_letters_of_a_name_have_a_case` |
| A change in `WITH` was complete before its reader began, so sequences and keys could tell | Every draft was exempt, and every statement with a join anywhere. Now only a join of the change's own rows is, and a transaction that has proved too large | `a_change_in_with_waits_for_its_reader_in_a_draft_too` |
| After `SET lock_timeout`, a statement of the same message waited without limit | It caused a replay, whose limit was that from before the message. It is now that of the statement | `a_timeout_limits_a_replay_that_the_same_message_causes` |

**Still open.** Types carry no collation, so a text forgets its `name` once it has been stored in a slot or folded. Under a join PostgreSQL has no one order
to match: the same statement took turns under a nested loop, and ran ahead under a merge join.

**Cost.** In a draft such a `WITH` goes row by row: moving 60,000 rows within one locked table took 9 s for 1.5 s. A comparison of `n::text` uses no index on the `name`.

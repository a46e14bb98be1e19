# Tests of the feed that changed for 0.6.0

| test | change | why it is as strict |
|---|---|---|
| `a_slot_is_as_its_client_was_told_after_a_drain_or_a_pause` | Half of its clients use the SQL functions beside the pause too. | It had left those out for a known issue. |
| `only_debezium_may_signal_after_its_chunk_has_changed`, `debeziums_name_lets_no_other_write_rest_on_a_row_that_has_changed`, `known_issue_a_connection_with_debeziums_name_reads_one_instant` | Replaced by `a_serializable_reader_may_not_signal_after_its_chunk_has_changed` and `debeziums_name_gets_no_weaker_level_but_a_refusal`. | They tested the bounds of a level that the name gave. It gives none now, and a serializable session cannot have it. |
| `debezium_may_signal_to_a_table_of_any_shape`, and the five tests with the real Debezium | Its role is given `READ COMMITTED` first. Four of the five run it as a role of its own. | The same faults and assertions. |
| `only_debezium_is_sent_back_and_only_to_a_slot_that_awaits_its_first_copy` | Replaced by the two simulations of `feed/copies.rs`. | They have its cases but the slot with `SNAPSHOT 'nothing'`, with the new sign of a copy, and add restarts and slots that have been read. |
| `known_issue_a_position_of_a_history_that_has_leapt_alike_is_refused`, `clients_of_two_histories_that_have_leapt_alike_ask_with_the_very_same_bytes` | Replaced by `a_position_of_a_history_that_has_leapt_alike_is_refused`. | The old one let a second client read the slot up to that very position first, after which it is the slot's own. The new one offers a commit's end in the backlog before and after the slot has sent it: for a new slot, and after each of two leaps. **A slot with two clients of different histories is still not protected.** |

## An independent reading

- The slots beside a pause, the tests of Debezium's name, and those with the real Debezium are as strict or stricter. Two known issues became ordinary tests with the same assertions.
- `feed/copies.rs` had lost the slot with `SNAPSHOT 'nothing'`. It has that case again.
- `a_position_of_a_history_that_has_leapt_alike_is_refused` is as strict for one client of a slot. The deleted test only argued that two clients cannot be told apart.

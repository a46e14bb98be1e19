# Tests that changed when levels 3 and 4 were no longer served

| test | change | why it is as strict |
|---|---|---|
| `levels.rs`: the rolls; `a_standby_has_its_primarys_level_…`, `identifiers_rise_on_a_standby_whichever_…`, `an_archiver_and_a_relay_that_the_cluster_has_outgrown_…` | from level 5 to 6 | Only the levels differ. |
| storage, `plain.rs`: the five tests of old sums | The planted bug `SumsAreCrcs` writes the old sums, and a stop of everything takes the place of the finalization. | The mishaps, seeds and assertions are the same. An upgrade now is such a stop. |
| storage, `each_disk_has_its_own_rate_…` | All seeds expect the members to share the copying. | The other half was for level 3. |
| `a_function_keeps_its_calls_from_a_built_in_one_that_comes_later` | replaced by `a_function_from_level_3_keeps_its_calls_also_in_a_backup` | It has the same calls, on disks that 0.5.0 wrote, and also through a backup. It no longer replaces the function. |
| `upgrades/disks.rs`: 0.2.0 to 0.4.1 | Each release now gets all four tests: refused, after kills, finalized, and a move. | They assert the same contents. |
| `fuzz_greetings` | A greeting is sound if it offers level 5 or 6. | It still asserts both ways; fewer levels are served. |
| `golden_bytes_of_a_backup_s_manifest` | The decoded manifest has one more absent field. | The stored bytes are the same. |

These were deleted with the serving that they tested:

- `levels.rs`: `predictions_are_sent_along_only_…`, `no_definition_that_the_old_release_could_not_load_…`, `a_body_that_the_old_release_cannot_run_…`, `a_ctid_from_before_the_upgrade_…`, `no_chain_has_an_argument_…`, `no_statement_leaves_its_origin_…`, `no_session_of_the_maintenance_database_…`.
- The three `known_issue_below_level_5_…`, whose scenes stay at level 5; `below_level_5_a_clock_that_was_ahead_…`; `nothing_of_the_feed_is_stored_before_…`; `a_cluster_whose_upgrade_is_not_final_gets_no_standby`; `a_file_without_a_birth_is_known_…`.

## An independent reading

The changed tests are as strict, but for one. Of the deleted ones, two tried code that still serves.

- `a_function_from_level_3_keeps_its_calls_also_in_a_backup` had lost the step that replaces the function. It has it again.
- An old `ctid` is still refused, and nothing tried that. `a_ctid_that_a_client_has_kept_from_level_4_is_refused` does.
- A statement with a type that the old release gives otherwise still must not move to a hub, now for `xid8`. `no_statement_leaves_its_origin_…` is back, at level 5.

# Existing tests that the fixes of queries and of the schema changed

An independent review compared them with what they were before this round.

- `simulation/check.rs`: the lookup of the first table's tree became a helper, and a test was added. The old test asserts what it did.
- `simulation/reports.rs`: `start` became public. Nothing else differs.
- `compatibility/written.rs`, `clients.rs` and `value/tests/properties.rs` only gained tests.

It found none removed, and none less strict.

The review's own fix changed one line of `cases/meanings.sql`. It expected a stored call of a name with forms in two schemas to be refused.
That call works now, so the line compares its answer with PostgreSQL's.

## The later changes

Another independent review compared these with their earlier forms.

| test | change | verdict |
|---|---|---|
| `cases/stale_values.sql`, `late_lookups.sql`, `meanings.sql` | Five lines that demanded 0A000 are compared with PostgreSQL. | Stricter. |
| six in `simulation/spools.rs` and `identities.rs` | They lost `should_panic`. | The bodies are the same. |
| the planted bugs of `instance/tests/simulation` | `catch_bug_by` goes on to later seeds until the named symptom shows. | Sound. The same seeds and symptoms; each seed that it passes over must pass without the bug. It no longer demands that the first failure be that symptom, which said nothing of the checker. |
| `a_dead_members_notes_can_be_read_though_its_log_is_retired` | It demands the notes after a retirement, where it demanded none. | Stricter; a new test covers a log that is overwritten. |
| `a_request_in_flight_at_a_checkpoint_has_a_known_outcome_if_the_hub_dies` | Six seeds for one, and the exact outcome. | Stricter. |
| `upkeep::a_bad_copy_of_a_run_is_found_and_mended…` | The block is damaged again if a reader has mended it first. | Sound. The scrub must still mend exactly one. |
| the audit's `replace-beside-rot` | The scrub need mend nothing if the rot left with its disk. | Sound. The draw is the same, and `check` must pass either way. |
| the audit's `look_for_reason` | It is judged only in strict runs. | It is new, so no earlier demand is lost. CI does not make it. |
| `promises::a_session_is_cancelled_and_ended_from_another_instance` | It demands the severity too. | Stricter. |
| `hostile::no_work_on_values_outlasts_a_timeout_or_a_cancellation_by_a_second` | Four more statements. | Stricter. Each old statement meets the same timeout and cancel as before. |

## The changes of 7185547

An independent review ran these against PostgreSQL 15.

| test | change | verdict |
|---|---|---|
| `known_issue_a_change_in_with_waits_for_a_join_that_reads_it` | Replaced by a comparison with two of PostgreSQL's plans. | Sound. PostgreSQL gives both answers, and its manual promises neither. |
| `known_issue_a_sequence_that_is_read_beside_a_change_in_with_moves_row_by_row` | It passed by using an uncommitted sequence. | **Weaker.** The old case still differs from PostgreSQL, so it is a known issue again. |
| three other known issues | They lost `should_panic`, and gained cases. | Stricter. |

The review itself gave `with_large_table` a quarter of its rows and of its memory, which takes the largest test from 35 CPU-seconds to 13. A known issue on the same table shows that
going row by row still gets 54000. It also moved a mended line of `known_issue_all_of_postgresqls_regression_sql…` to `cases/collations.sql`.

## The changes of b855162c

Another independent review read these.

| test | change | verdict |
|---|---|---|
| `known_issue_all_of_postgresqls_regression_sql_gives_its_answers` | It lost `SELECT upper(s) FROM t`. | Sound. That case is mended, and `written::collations` demands PostgreSQL's answer to it. All other statements must still differ. |
| `with_large_table` | 1,000 rows and 256 KiB, for 4,000 and 1 MiB. | As strict. The table is still twice the memory, has long values, and gets 54000 in the known issue that shares it. The sums are exact. |

Since then `small_answers.sql` expects the refusal of a column's `COLLATE "POSIX"`, no longer of `"C"`, which `written::collations` compares with PostgreSQL.

## The changes of 89fb398b

An independent review ran these against PostgreSQL 15, with about 170 messages of its own. 40ae4710 and 7ef5c388 only added tests.

| test | change | verdict |
|---|---|---|
| `known_issue_a_literal_time_is_read_only_when_postgresql_reads_it` | Two of its three statements were replaced. | Sound. Both are in `written::literal_times`, which demands PostgreSQL's answers. All three that it has now must still differ. |
| `changed_meanwhile.sql`, `settings.sql` | More lines. | Stricter. |

`clients::a_dump_keeps_the_collation_of_a_column_that_was_made_from_a_name` fails on the program before its fix, at the restore of a default. Without that default, the old program's dump lacks the collation, and its answer is wrong.

The review then moved the mended statements of `known_issue_every_mistake_gets_postgresqls_error` to `written::mistakes` and `written::a_portal_that_has_ended_changes_nothing_more`, and gave it one that still differs.
`schema::the_functions_of_the_catalog_take_any_identifier` gave `has_table_privilege` numbers for privileges, and demanded no error, where PostgreSQL gives 22023. It now gives it real ones with
the same identifiers, and demands a clean error for each bad text.

## The changes of fab4924, 19faa42 and 7a55840

Another independent review read these.

| test | change | verdict |
|---|---|---|
| `cases/small_answers.sql` | The refusal is demanded of `COLLATE "POSIX"`, not of `"C"`. | Sound. The line kept `"C"` from being ignored; `collations.sql` now compares its effect with PostgreSQL's, which is stricter. |
| `the_last_value_of_a_busy_sequence_is_its_last_draw` | It lost `should_panic`. | The body is the same. |
| `collations.sql`, `clients.rs`, `shown_values.rs` | They only gained cases. | Stricter. |

## The changes of c808f6fc and b5fdc89c

Another independent review read these.

| test | change | verdict |
|---|---|---|
| `schema::the_functions_of_the_catalog_take_any_identifier` | Real privileges for numbers. | Sound. PostgreSQL gives 22023 for a number too, so the old demand was wrong. The identifiers are the same, a null is still among the privileges, and bad texts must not crash. |
| `known_issue_every_mistake_gets_postgresqls_error` | Six cases left it. | Sound. They are compared with PostgreSQL in `written::mistakes` and beside it. |
| `the_catalog_shows_the_owner_of_a_table`, `two_roles_do_not_take_the_whole_budget_for_parsing` | They lost `should_panic`. | The bodies are the same. |

That review then changed one line each of `cursors.sql` and `small_answers.sql`. They demanded 0A000 from a cursor whose table had been changed, and now demand PostgreSQL's 55006 from the change.
`late_lookups.sql` still demands that 0A000. A `FOREACH` in `variables.sql` that had to be refused is now compared too.
Two known issues got cases that still differ, and their old ones are in `written::under_cursors` and `written::unnamed_rows`.

## The changes of 8c78c26

An independent review read these. `a_block_can_be_reserved_beside_a_client_that_keeps_drawing`, `a_lone_client_may_lock_after_a_million_random_numbers` and
`a_read_only_transaction_sees_the_last_draw_of_a_busy_sequence` lost `should_panic`, and have the same bodies. Sound, and stricter.

## The changes of 0016a015 and 06f3a0e1

Another independent review read these.

| test | change | verdict |
|---|---|---|
| `cursors.sql`, `small_answers.sql` | PostgreSQL's 55006 from the change, for 0A000 from the next `FETCH`. | Sound, and stricter. The old refusal can no longer be reached that way, and `late_lookups.sql` demands it where it can. |
| `variables.sql` | A `FOREACH` is compared, not refused. | Sound. `unnamed_rows.sql` demands the refusal of rows whose types differ. |
| `known_issue_every_mistake…`, `known_issue_foreach…` | Cases that still differ took the places of mended ones. | Sound. The oracle is the same, and the mended forms are compared in ordinary tests. |
| `known_issue_the_last_draw…_has_died` | It was renamed. | The body is the same. |

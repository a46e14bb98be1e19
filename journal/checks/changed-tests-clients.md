# Tests that the fixes for hostile clients changed

An independent review compared them with their earlier forms, and found each as strict as before.

| test | change | verdict |
|---|---|---|
| `sql/tests/simulation/connection.rs` | A role's session is given its role's id at its first request, as a login does. | No assertion changed. Without it a role has no rights. |
| `wire/tests/limits.rs` | The server is given a key for its salts. | No assertion changed. |
| `compatibility/security.rs`, `simulation/remote_sessions.rs` | Helpers became public. | No assertion changed. |
| `mesh`'s `fuzz_batches` | Its sound input has a part of a long message too. | It covers more. |

One new test, `a_role_never_runs_while_it_holds_a_table_that_it_only_reads`, passes without its fix: its payments spoil every run before that
holds anything. It stays as a guard. `a_run_that_is_spoilt_in_its_last_round_keeps_no_table_that_it_only_reads` was added, and fails without the fix.

## Those that 4868311 changed

An independent review found each at least as strict as before.

| test | change | verdict |
|---|---|---|
| `hostile::a_request_that_panics_stops_one_instance` | Its body is shared with two new tests. | The same statements and assertions. |
| `simulation/connection.rs` | A role's engine is made from its identifier, at its first request. | No assertion changed, and the role is still charged from that request on. |
| `holds::pay_beside` | It can attack through several instances. | With one it is the same. |
| `a_role_that_may_only_insert_cannot_sleep_on_a_table` | A payment may wait 4 s, not 40; it ends after a wait of 1 s, not 10. | Stricter: the second figure only says that a hold was met. |
| three former known issues | They are renamed, and must pass. That of sessions also tries both signals. | Stricter. |

`known_issue_one_call_of_a_function_cannot_be_interrupted` has since been replaced. It asked that one call give its thread up, as a stand-in for
seeing a cancel, since computing takes no time in the simulator. `hostile::no_work_on_values_outlasts_a_timeout_or_a_cancellation_by_a_second`
runs its statement, on a larger value, with a real timeout, and ten others also with a real cancel.

`hostile::a_loop_of_changes_writes_few_audit_lines_and_hides_no_other_change` now floods the log with 300 `TRUNCATE`s and looks for the change of
a password, where it did the reverse: a role can now change its password only once a second. The counts are the same, and the second has an upper bound too.

`security::every_secret_can_be_changed_while_the_cluster_serves` now waits a second before it renews the certificates. It asks for a later expiry, which is
counted in seconds, and so failed when an idle machine made and renewed them within one. No assertion changed.

## Those that the bounds on long calls changed

| test | change | verdict of an independent review |
|---|---|---|
| `a_loop_of_changes_writes_few_audit_lines_and_hides_no_other_change` | `TRUNCATE`s are the flood, and the password the change to be found. | As strict: the same counts, and an upper bound more. 300 passwords would now take 300 s. |
| `known_issue_one_call_of_a_function_cannot_be_interrupted` | Replaced by `no_work_on_values_outlasts_a_timeout_or_a_cancellation_by_a_second`. | Sound. The old one asked for one way to mend it; the new one judges the promise, on the same statement with a larger value. |
| `every_secret_can_be_changed_while_the_cluster_serves` | It waits a second before the renewal. | Sound. An expiry counts in seconds, and no assertion changed. |

`the_clients_get_no_memory_that_the_machine_lacks` had never been run. It passes.

## Those that the fixes for cancellation, reserves, the lobby and growing tables changed

An independent review compared `hostile.rs`, `security.rs`, `rights.rs`, `limits.rs`, `connections.rs` and `backup.rs` with 49c9f45. They only gained tests.

`known_issue_saturated_machines_give_space_back_in_ten_seconds` had been given six seeds, of which only some showed the issue. Its machines now lag by 800 ms, not 500,
and it runs two. Each of twelve seeds shows the issue, against the same bound.

## Checked by a further independent review

| test | change | verdict |
|---|---|---|
| `known_issue_saturated_machines_give_space_back_in_ten_seconds` | 800 ms of lag and two seeds, for 500 ms and six. | Sound. The bound is the same and the fault worse, so a fix must do more. It has fewer seeds, but each shows the issue. |
| `a_pursuit_misses_no_row_while_leaves_merge_and_are_used_again` | Its `check` ran only after the writer had stopped. | **Looser, and mended.** It also runs beside the writer again, and must find nothing if it ends within 5 s. That it may not end has a known issue of its own. |
| `an_object_of_the_older_format_is_read` | Removed with the catalog's format 8. | Rightly: such an object is now refused with its catalog. `a_catalog_of_the_last_format_is_refused` demands that, of a version that is otherwise well formed. |

## The reuse of a sleeper's runs, and a `serving` that may be unknown

| test | change | verdict of an independent review |
|---|---|---|
| the audit's `pause-reading-runs` | It objects if the reuse takes over 45 s, in a strict run or once 30,000 payments were settled meanwhile. | Stricter than before: it only adds an objection. A strict run has the bound again that the clients' patience once gave it. A lenient run with less work has only the 90 s of any wait. |
| `simulation/status.rs`, and the audit's storm in a move | They compare `serving` with `Some(true)` or `Some(false)`. | As strict: `null` passes neither. |

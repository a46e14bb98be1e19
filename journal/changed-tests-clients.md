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

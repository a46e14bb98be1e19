# Tests that changed for 0.5.0

This is an independent reading by a model that wrote none of the changes and ran nothing.

Commit read: `94c238a0`, against `97ba58e9`. It did not yet have `strictness-of-the-fault-tests.md`, so that file's list was not checked.

| test | change | as strict? | what it could hide |
|---|---|---|---|
| `testing/promises.md`: P9, P55, P102 | They except a `READ ONLY` transaction that asks for `READ COMMITTED`. | no | A weaker promise, though it is what PostgreSQL does. Any role's report at that level may mix snapshots, and no promise is broken. |
| instance `archives.rs`, `Keeper::verify` | If a period began anywhere in the run, a refused moment is replaced by one that the refusal offers. | no | A sound moment that is wrongly refused, even far from a clock's step, or as "beyond the archive". `wrong_clocks.rs` bounds refusals, but not under the mixed faults. |
| session `replays.rs`, `after_race` (four tests) | The commit may succeed or get 40001. After 40001 the table is emptied and all is sent again without a race. | no | Either outcome passes, even a commit of other rows than were answered (P87). `TRUNCATE` wipes what a refused commit left. The order of draws and `setval` in a replay need not be reached. |
| redo `moves.rs`, `a_writer_may_die_as_one_of_three_seats_moves…` | No longer an expected failure, and has eight seeds, but now waits for the writer's eviction first. | no | A stop when the absent disk returns, and recovery begins, before the eviction. That order showed the bug, and is not run. |
| session `large_work/barred_names.rs`, `no_copy_lacks_a_commit…` | An open copy may get 40001 at any step, and is then sent whole. | no | Every open copy could fail, so that only whole ones are judged. |
| instance `upkeep.rs`, `assert_only_problem` | Every caller accepts a second problem, "table notes cannot be read in full". | no | A false report of an unreadable table, after one damaged copy or a stray file. |
| instance `one_bad_disk.rs`, `swap` | A disk whose seat alone is online also counts as waited for. The idea is right, and the wait goes to the old judge. | no | Little. That judge skips the budget if the disk's mirror is away, although a resyncing disk need have no last copy. With five groups a needless wait could pass. |
| pages `stranded.rs`, `a_bad_block_costs_only_its_parcel` | Removed with its code. | no | Losing the records that follow a lost one. The tests named as successors use a single record, or damage one copy. |
| session `large_work/table_versions.rs` | `pay` inserts 1 in place of `fee()`. | no | The old case, an inserted row whose function is replaced, is dropped and not pinned to 40001. |
| instance `blockers.rs`, `hold_a_row_behind_a_failure` | Four of the eight seeds send a long statement first. | no | Little. The short case has half its seeds. |
| session `large_work/newcomers.rs`, `a_report_does_not_miss_a_copy…` | Demands 40001, not the new table. | yes | Missing the copy still fails. P55 allows this error only if looking up a table counts as reading it. |
| session `large_work/late_rows.rs`; `newcomers.rs`, `a_copy_that_somebody_has_missed…` | Demand 40001, not a commit. | yes | Nothing. The old outcome went against P87, and one outcome is still demanded. |
| transaction `rules.rs`, `a_proof_of_membership…` | Same scenario. Its planted bug went with the reuse of proofs, and a cruder one is planted. | yes | It no longer shows that it would catch a reused proof. |
| instance `faults.rs`, `ask_a_sleeper` | On odd seeds the sleeper's clock stops too. | yes | Nothing likely. The fault is harder. |
| instance `archives.rs`, `catch_up` and `Inquest` | Waits for three changes of the time, not three rises. A clock that went back excuses no break. | yes | Nothing. The second is stricter. |
| instance `feed/order.rs`, `archive_rules.rs` | Jumps of the monotonic clock are added to the old faults. An expected failure must now pass. | yes | Nothing. |
| session `waits.rs`; `replays.rs`, `a_timeout_limits_a_replay…` | The undone savepoint also creates a table. | yes | Nothing. They rely on a wait that is a known issue. |
| session `notifications.rs`, `transactions.rs`, `lowering.rs` | An earlier `BEGIN`; a named portal; more kinds of program are drawn. Same assertions. | yes | Nothing. |
| storage `plain.rs`, `registers.rs`; instance `backup_damage.rs`; conclave `settlement.rs` | An expected failure must now pass. New exact values: a seat's mark, a damaged manifest that is kept, exit code 1. | yes | Nothing. |
| compatibility `written.rs` (four tests), `routines.sql`, `expressions.rs`; the unit test of `right` | Known differences become expected failures. Refused or skipped cases are now compared with PostgreSQL. | yes | Nothing. |
| instance `full_disks.rs`, `minorities.rs`; pages `a_page_is_back…`; the audit's clock jumps; compatibility `feed.rs`; the property test of `relocate` | Steps or cases are added. | yes | Nothing. |
| Levels, handshakes, golden bytes, fixtures, the simulator, shared test code | They follow level 5, new names and new signatures. Old faults are unchanged. | yes | `levels.rs` still rolls from level 3, not from level 4. |

`assert_only_problem`, `swap` and `blockers.rs` were then mended as the reader proposed, and `moves.rs` [runs that order again](strictness-of-the-fault-tests.md). **The other rows that say "no" are open.**

## Later changes

A second model read these, likewise. Its verdicts are shortened here.

| test | change | as strict? | what it could hide |
|---|---|---|---|
| `office::…on_the_homes_of_ranges` | After the fixes, none of its eight seeds listed a patch. Its work was first lengthened until one had. | no | Patches that become rare. So that was undone: the eight scenes run as before, and again in a form that demands a patch before the faults. The reader proposed the like, but has not seen it. Whether patches have become rarer was not measured. |
| `drains::an_instance_is_added_removed_and_added_again` | After it had failed: it expects the one empty file that each removal now leaves. | yes | A mark that names the wrong log. |
| `pipelines::nothing_is_run_after_an_unknown_outcome` | The second call may be refused, and the sum is checked. | in part | A refused call that ran while the first did not, since both raise one row. Open. |
| `upkeep::a_run_without_a_file…` | A cached count may be whole. XX001 is demanded after a restart. | in part | An instance that never notices the lost file. [That is now demanded](strictness-of-the-fault-tests.md). |
| `a_backup_that_wakes_after_its_lock_was_taken_changes_nothing` | This new test hung, as its database had no pages. It now pauses at redo too. | in part | A rewritten draft, since only names are compared. It was not seen to fail without its fix. |
| `one_bad_disk::unsparing_…`; `sites`; the audit's `followers` | [Faults and demands are brought back](strictness-of-the-fault-tests.md). | yes | A seed that stops gets no check of its data. No planted bug proves the audit's objection. |

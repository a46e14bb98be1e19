# `check` passed damage, and reported damage that was not there

**Who found it.** An independent test of the operator's tools of 0.6.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| "All is sound", although a run that an archive had yet to copy had no sound copy. Release 0.5.0 has it too. | Every run that no tree lists was taken for one that is being written or freed. | The last step of a check asks the stream about each unlisted run, and checks those that it keeps. No bookmark covers them. | `every_file::a_check_finds_damage_in_a_run_that_only_a_reader_needs` |
| `--resume` skipped damaged runs, by the bookmark of an earlier check than the one that was interrupted. | A new check left the old file until its own first save. | A check that begins anew removes it first. `--resume` says how old the bookmark is. | `a_check_that_begins_anew_leaves_no_earlier_bookmark_to_resume` |
| A sound standby had "82016 entries for 60000 rows". | An exported snapshot was opened without the look for a batch that is half applied. | All snapshots open through `Database::open_snapshot`. The way beneath it is named for its danger. | `switchovers::a_check_of_a_standby_sees_no_batch_that_is_half_applied` |

# Commands that crossed, or were cut short

**Found by** an independent test of the operator's commands, on 0.4.1.

| how it showed | cause | fix | test |
|---|---|---|---|
| After an interrupted `sites open`, `status` advised blanking the only copies. | Disks that the opening had yet to reach looked like strangers. | They are told apart, and then the only advice is to run it again. | `a_site_that_was_current_opens_with_every_commit_and_the_others_return_only_blank` |
| Two removals at once left no instance. | Each command looked for another instance, and then drained its own. | The epoch that takes an instance off duty is refused if it would leave nobody. SIGTERM still stops the last. | `of_instances_that_are_all_removed_at_once_one_stays` |
| With an old `cluster.toml`, `instances add` moved a serving instance to another site. | It looked only at the file. | It refuses a member's id. | `a_running_cluster_is_stretched_loses_two_sites_and_is_opened` |
| A refused `instances add` left its log. | The log was made before the step that can be refused. | They are swapped. | the same |
| With one's own authority, no instance could be added on a new host. | The certificate was always signed anew. | Not if it covers the host. | `the_authority_can_be_changed_while_the_cluster_serves` |

**Cost.** A removed hub tells its clients to go after it has waited for its standby, not meanwhile.

A second independent test found these.

| how it showed | cause | fix | test |
|---|---|---|---|
| `standby follow` stood still for good once an added instance was the control node, and `archive` once all had been replaced. | They knew only the instances of their start. | Where those do not serve, the members are taken from the disks' record (`Deployment::with_newcomers`). Rereading the file would not have helped `--peer`, which is a copy. | `a_command_finds_the_instances_that_were_added_since_its_start` |
| With its volume not mounted, `up` served a new, empty database. | It formatted whatever was blank. | It leaves a mark once the cluster has served. | `up_makes_no_empty_database_where_one_has_served` |
| A `.nfs…` file ended the archiver and refused every backup. | Any foreign name made the place somebody else's. | Only where no manifest or draft passes its checksum. Going by their names deleted a stranger's `draft`. | `a_stray_file_beside_earlier_backups_stops_no_later_one` |
| SIGHUP ended `archive` and `standby follow`, in a way that systemd takes for clean. | Only the servers ignored it. | These do too. | `a_wrong_delete_is_undone_from_a_directory_and_a_gap_is_named` |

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

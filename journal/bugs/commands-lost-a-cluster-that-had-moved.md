# An archive and a standby stopped copying, and `status` said that all was well

**Who found it.** An independent test of changes of a cluster's shape, on 0.6.0. Release 0.5.0 has it too.

**How it showed.** All disks and instances were replaced in turn. `conclave archive` and `standby follow` then said that no instance was serving, and ran on. A restore lacked 6,196 payments.

**Cause.** A command looked for new instances only on the disks that it had known at its start, and never read `cluster.toml` again. The headline of `status` heeded only readers that were broken.

**Fix.** `Deployment::brought_up_to_date` is the one way to find a cluster again. It reads the file, and remembers the disks of the epoch record. Every command uses it when no known instance serves.
A command that keeps using a cluster also does so every two seconds, so a `--peer` whose file nobody updates follows too.
`status` says "Needs attention" once an archive or a standby is 15 s behind, on either cluster.

**Tests.** `archive_events::a_command_follows_the_cluster_onto_new_disks_and_instances`; `an_archive_that_no_longer_copies_needs_attention`.

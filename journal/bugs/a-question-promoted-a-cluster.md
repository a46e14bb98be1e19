# `standby promote` without its flag made a second primary

**Who found it.** An independent test of the standby cluster, on 0.6.0.

**How it showed.** A script asked the primary with `conclave standby promote`, which should only print, while a switchover demoted that cluster. Both clusters then took writes, and both commands reported success.

**Cause.** The command saw a primary, and then called the whole promotion only to learn how it had become one. That looked at the cluster twice more, and promoted whatever it found.

**The rule.** An order names the state in which its giver saw the cluster.

**Fix.** `promote_as_seen` takes the one look that the command has shown to the operator. Its orders name the timeline that the cluster followed then, which a cluster never follows again once it has changed places. A switchover names its timeline in the same way.

**Test.** `switchovers::a_cluster_that_was_seen_as_the_primary_is_not_promoted_once_it_has_changed_places`.

**Also.** After an interrupted `standby create`, `format` advised `conclave restore`, which makes a primary. It now names both commands. The disks do not record which it was, and `restore` is not refused: it is the right command if the primary has been lost meanwhile.
